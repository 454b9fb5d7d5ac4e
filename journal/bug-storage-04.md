# storage-04: erasure kept names that no drain listed

- Class: SECURITY
- State: fixed
- Found by: an independent test of storage
- Test: `TestCompactErasesNamesThatNoDrainListed` (test/simulation)
- Cost: while a shard retains an epoch, each erasure (four per deadline) reads its drain logs and purge history; not measured

After a failover, 19 of 20 deleted objects that had shipped before it still had their names in the index after `compact`.

A drain log keeps whole pages of the dirty list, and `FinishErasure` cleared only the page at the head. Those pages also held the entries beside a logged range,
entries without a result, and the keys of uploads and parts, which are never listed.

From cluster version 3, each erasure scans these rows and blanks every key that the drain log would not list (`EraseDrainedKeys`).
