# Forced failover and rebuild

## Problem

Both procedures abandon machines that may come back with their disks, still believing that they are current. These are design arguments; no
alternative was measured.

## Forced failover: a new Raft group

Rewriting the membership of the surviving voters in place would let the returning majority overwrite their log, because both would be the same group.
Instead the control group's ID includes a generation. The operator's command builds the first configuration of the next one from the newest that a survivor
has, and nodes adopt it because its revision is 2^32 higher.

The survivor may have missed commits, which has three consequences:

- The lost group may have activated later epochs. The forced epoch skips 1,000 numbers, and the skipped ones count as part of the epoch before them, so it
  is not reported as drained early.
- It may have created buckets, whose objects would drain into an ID that nobody knows. A returning node saves such buckets before it adopts the new
  configuration, and submits them until they are committed. The same command carries revoked keys and bucket settings. Each setting has the revision of
  its last change, and the higher one wins. The node reports nothing as shipped meanwhile, so a removed lifecycle rule cannot resume first.
- The lost voters are still a quorum. A starting node asks the voters that it knows for a newer configuration before its first renewal, and the new leader
  offers its configuration to silent nodes every second. Nothing can fence them if they reach only each other; the runbook orders the steps accordingly.

## Rebuild: new node names

Reusing the names would need the incarnation in every Raft message, and a reset of the log positions that the control group remembers for each node. With new names, the
old nodes are simply not members, and the new ones have no history. The cost is a certificate per node, which `node create` issues; `--succeed` keeps the hosts and ports.

## Repair after an outage

The first rule moved replicas off any node that had been silent for the repair delay. When a whole cluster returns from a longer outage, every node that boots a
second after its peers meets that rule. The delay now restarts when a cluster returns.
