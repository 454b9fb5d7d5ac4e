# ledger-03: a consumer keeps a private version as public after a switchover back

- Class: WRONG
- State: fixed
- Found by: an independent test's check of random histories
- Test: `TestFeedOfAStrictBucketReportsNoProvisionalState` (test/simulation)
- Cost: a cursor that changes clusters before the withheld events are released repeats the shard's events since the first withheld edit

A consumer read the wrong event of [ledger-01](bug-ledger-01.md), and continued on the old primary after the drain. It never got a correction.

**Cause.** Only the new primary's feed withdrew the state, because the version never changed on the old one.

**Fix.** The provisional state has no event any more. That alone would lose the edit where it turns out to hold: the cursor would count it as seen, and the other cluster would skip it.
So a feed that withholds entries gives cursors the version vector from before the first such edit, until it has released them all.

**Independent test.** The original case passes, as do consumers that alternate between the clusters in a history of 55,745 requests.
