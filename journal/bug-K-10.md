# K-10: a restore deletes unrelated retained copies after purges from before cluster version 3

- Class: LOSS
- State: open
- Found by: the fix of [recovery-05](bug-recovery-05.md)
- Test: `TestPurgeHistoryOfClusterVersion2DistinguishesCollidingPrefixes` (internal/shard, expected failure)
- Known issue: A shard that is restored from a replica which missed thousands of purges before cluster version 3 deletes unrelated retained copies.

**No exact fix exists.** When two prefixes shared a slot, the old history kept only the version of the first. A deployment that purged `ann/` and one that purged another prefix of that slot
then have the same rows, apart from that version. The first must delete the copies under `ann/`, and the second must keep them. Keeping them in doubt would make purged objects restorable again.
