# Making chaos runs able to fail

## Problem

The first 48 chaos runs all passed, on code that was minutes old. That says as much about the runs as about the code, so each
part of a run was tested by planting the defect that it should catch.

## What the runs could not see

| Gap | How it showed | Change |
|---|---|---|
| A run wrote less than one checkpoint interval (128 MiB), so log truncation, compaction and replay from a checkpoint never ran | Reading the thresholds | `segment_size` became a setting, and the seed picks 64 KiB, 256 KiB, 1 MiB or the default |
| An acknowledgement without a lease is legal for linearizability, because the request overlaps the failover | Reasoning, before the first run | The checker bounds the delay of a reply from a node that was not paused. The `late-commit` fault pauses the other replicas so that a write commits after the failover. Seed 1 then gave 7 violations. |
| "No tombstone for an unknown key" was caught for the wrong reason: the patch also dropped the version from the reply | Reading the first violation, not just the count | The patch now issues the version and skips only the record. Seed 1 gave 325 violations. |
| A retry that applies twice | Not caught in 3 runs of `kill-node` and `pause-node` | A virtual-time test cuts the reply and then the leader, and catches it every time |
| No fence before DeleteBucket | Not caught in 3 runs. Probably every node learns the deletion flag before the listing ends. | A virtual-time test holds one node's configuration back. Chaos does catch a missing final listing (60 violations). |

## The load

Two choices were made by reasoning and not measured against the alternative.

- **Clients are pinned to nodes.** Closed-loop clients that pick a random node all end up waiting on the paused one, and the
  load stops exactly when it matters.
- **Keys go cold.** With only hot keys, the next write repairs a change that replication lost. The unconditional dirty clear
  shows as 267 violations with a sliding window of keys.

## A false alarm

Seeds 205 and 215 failed because a node that `replace-node` had removed exited with status 1. That was the product's intent but
the wrong status for a supervisor, which would restart it forever. A removed node now exits with 0.

## A long series

At commit a5bc6c6, seeds 20000 to 20199 all passed, with `GOMAXPROCS=2` and four runs at a time on 8-core virtual machines. The runs
injected 956 faults, each kind at least 17 times, and checked 4,385,345 requests. Of those, 809,979 were acknowledged writes and
1,317 were writes of unknown outcome.
