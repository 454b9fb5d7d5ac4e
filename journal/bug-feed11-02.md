# feed11-02: a strict bucket's feed withholds a revocation that also grants

- Class: WRONG
- State: fixed
- Found by: an independent test of the feed's fixes
- Test: `TestFeedOfAStrictBucketReportsAReplacedGrantDuringTheOutage` (test/simulation)
- Cost: such an edit has two events with the same ACL version

During an outage the owner replaced `public-read` by a grant to one user. The consumer kept 10 of 10 objects as public. It was a regression of [ledger-01](bug-ledger-01.md).

**Cause.** Only an edit that added no grant counted as a revocation.

**Fix.** Every edit that removes a grant is reported at once, with the grants that hold both before and after it. The added ones follow at the end of the drain.

**Independent test.** After random ACL edits of 160 keys during an outage, no consumer kept a removed grant, and its cursor led to the right state on both clusters.
