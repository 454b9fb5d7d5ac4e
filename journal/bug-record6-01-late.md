# record6-01-late: a bucket change can be acknowledged after its epoch has ended

- Class: PROMISE
- State: open
- Found by: an independent check of the clients' record
- Test: `TestBucketChangeIsAcknowledgedWithinItsEpoch` (test/simulation)
- Cost: none
- Known issue: While a node is down, the old primary can acknowledge a bucket change seconds after the next epoch has served, against P3. The change was committed in its epoch and is in force, and the response says `fenced`.

This is the remainder of [record6-01](bug-record6-01.md). With one standby node down, a PutBucketPolicy just before a switchover got its 204 2.5 s after the first write of the new primary.

**Cause.** The control group commits the change in its epoch. The request then waits up to 2.75 s for every node to adopt it, or 6 s for the shards, and its success does not depend on the lease afterwards.
A refusal that comes from a read before the commit, such as the 404 of a copy's source, does not depend on it either.

**Why it is open.** No fix was built; these two were only argued. Answering 500 once the lease has ended would make a switchover fail requests. Keeping the lease until the response would make
a switchover hold every write for that wait, which can exceed its timeout of 5 s.
