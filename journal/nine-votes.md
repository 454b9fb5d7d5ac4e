# Nine control votes

## Problem

With two votes in each cluster and one at the witness, the loss of a cluster left exactly a quorum. On real processes, killing one voter of the
new primary then stopped every write until it returned, because votes move only after the repair delay.

## Options

| Option | A cluster and one node | The witness and one node | Why not |
|---|---|---|---|
| Move the votes sooner | Yes, after the move | Yes | The survivor then has a majority, so a second failover needs `--force` |
| 3 + 3 + 1, or any n + n + 1 | No | Yes | A lost cluster always leaves a bare quorum. The witness needs at least three votes |
| 2 + 2 + 3 | Yes | No | Five voters tolerated the second case |
| 3 + 3 + 3, with three replicas in the witness's process | Yes | Yes | A node ID selects the certificate, the connection, the log records and the table. Three replicas on one disk would also confirm each other after its rollback |
| 3 + 3 + 3, with weights in a fork of the Raft library | Yes | Yes | A fork of its quorum package to maintain |
| 3 + 3 + 3, with aliases (chosen) | Yes | Yes | |

Only the chosen option was built. The others were rejected on paper.

An alias is a Raft voter whose state always equals the witness's, which is a legal Raft execution, so the library's safety argument holds unchanged. Messages to an alias are
dropped, and each response of the witness is stepped three times. Everything outside the library counts nodes with weights, so a confirmation still sees one disk.

## Changing the layout

Single steps have no fixed safe order. Raising the weight last passes through 3 + 2 + 1, which the loss of a cluster stops. Raising it first, after a long outage of
a cluster of three, passes through 0 + 3 + 3, which the loss of the witness stops. So one joint configuration replaces the whole set, unlike [other moves](joint-consensus.md).
It waits for all new voters, so the coordinator drops a silent learner at once instead of after the repair delay.

Every group starts with one vote each and converts about 3 s later. An empty node derives the initial voters from its file, so they must not depend on the release. It also
makes the conversion the path that every test takes. A long outage returns to one vote each: in 0 + 3 + 3 the witness could not fail.

## What went wrong

- With a, b0 and the witness wiped, the empty witness was confirmed by the other empty *initial* voters, and its three votes helped to elect a leader
  from two intact nodes, which need not have every commit. An empty replica now counts as behind if its assignment has a weighted witness, since no group starts with one.
- The first version gave a silent witness its three votes when a cluster returned. With that cluster one node short, 3 + 2 + 3 then needed every running node.

## Costs

- Without the witness, the group tolerates one of six voters, where it tolerated one of four. So does a start after all voters have stopped.
- In clusters of three, every node votes. No node is left whose copy of the control state would expose a rollback of all voters.

## Lease traffic

The first guess was that it would not change. But each renewal was a ReadIndex, and so a heartbeat to every follower. Renewals now share one every 20 ms, except during a change of the primary.
The table has the frames a second that reached the witness of an idle deployment of 2 x 20 nodes, in three alternating runs. The other followers were not measured.

| Build | At the witness | Times the number of followers |
|---|---|---|
| Five votes | 199 to 200 | 800 |
| Nine votes | 200 to 201 | 1,200 |
| Nine votes, shared ReadIndex | 82 to 86 | 490 to 520 |

Sharing gains little in a deployment of a few nodes, whose renewals rarely fall into the same 20 ms.

## On real processes

Two clusters of five, a link of 40 ms and 150 writes a second. Cluster a was stopped, and b1, a voter, was killed seconds after the failover.
Writes continued at 149 a second for the 75 s of the test, and the slowest took 0.58 s, for the shards' elections. The checker found no violation.

An automatic failover took 9.0, 9.2 and 9.3 s with five votes, and 9.1, 9.0 and 8.8 s with nine, in alternating runs before renewals were shared. In each run b was then killed 0, 0.3 or 1 s after
the command that restarts a, and a plain `failover --to a` took 6.4, 4.1 and 3.9 s with five votes, and 4.3, 4.0 and 4.2 s with nine.
