# sole-voter-read: a shard with one voter reads without its last writes after a restart

- Class: WRONG
- State: fixed
- Found by: a review of the Raft library's read path
- Test: `TestSoleVoterReadsItsLastWriteAfterARestart` (internal/multiraft)
- Cost: the first read of a sole voter waits for one sync

After `shard restore`, the seed is the only voter until its peers have copied it. If it crashed then, a read after its restart saw 26 of 27 acknowledged items, in 3 of 3 runs.

**Cause.** Raft v3.6.0 postpones a ReadIndex until the leader has committed an entry of its term, but not for a sole voter, which gets its commit index at once. A shard stores
its commit index only with the next entry, so after a crash that index precedes the last write.

**Fix.** `completeReadIndexes` releases no read before an entry of the leader's term is with the applier. With several voters that already held.

**Orphan fragments.** Their classification, the pull of a key and the start of every maintenance worker wait on the same `Group.ReadIndex`, so the fix covers them. No deletion of a live fragment was
reproduced. `ReservePacks` issues and holds a number in one command, so an earlier state calls a later fragment pending, not an orphan.
