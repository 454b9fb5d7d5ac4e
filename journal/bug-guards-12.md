# guards-12: the drain publishes private uploads before their bucket's policy is recovered

- Class: SECURITY
- State: fixed
- Found by: an independent test of access guards
- Test: `TestDrainPublishesNoObjectUnderADeletedPolicy` (test/simulation)
- Cost: the drain starts only after the merge; one more field in the header of replication requests

12 objects that were never public were served anonymously for 21 s, because shipping and pulls did not wait for the recovery of the bucket settings.

**Fix.** A node adopts the new control group only after its [merge](bug-fencing-01.md), and from cluster version 3 on a shard refuses replication requests from another generation of the control group.

**What failed.** At first each request read the generation when it was built. The router repeats a request of unknown outcome for two minutes despite refusals, so one from before the forced failover stalled the drain
in `TestSeededForcedFailoverPastUnknownEpochs`. The generation is now part of a worker's identity, so the worker restarts.

**Result.** The case serves no private object. The Go test still passes if only the check of the generation is removed, so that check has no test of its own.
