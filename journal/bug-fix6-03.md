# fix6-03: the merge of one key stops the pull of a similar key in another bucket

- Class: WRONG
- State: fixed
- Found by: an independent test of the fixes for versioned keys
- Test: `TestSettledKeyDoesNotHideASimilarKeyOfAnotherBucket` (internal/replication)
- Cost: a second hash of each key that matches the filter; not measured

Two buckets had the keys `100` to `199`. After an ordinary failover, the objects of one drained first. Of the 100 in the other, which had been replaced by private ones, 76 to 79 stayed public until their own turn, and a stale `If-Match` succeeded. 0cf10cc has the bug too.

The set of settled keys held XXH3 hashes of the name, with the bucket's ID as the seed. For names of 3 or 8 bytes, a small difference between seeds cancels a small difference between names.

That set now hashes the bucket and the name together, with a random seed. The peer's filter keeps the old hash, because a collision there only causes a needless pull. The other uses of that hash choose a shard or a partition, where collisions are harmless.

On real processes, all 100 give 403 with keys of 3 and of 8 bytes.
