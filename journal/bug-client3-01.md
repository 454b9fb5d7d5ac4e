# client3-01: one edit of a key with thousands of versions stalls its shard during the drain

- Class: HANG
- State: fixed
- Found by: an independent test of clients and connectors
- Test: `TestMergeOfAnEditedKeyReadsFewVersions` and `TestSettledChangesEqualAFullSettlement` (internal/shard)
- Cost: none

A key had 10,000 shipped versions and 500 unshipped ones of 20 kB. After a failover and one PutObjectAcl, the drain took 23 s, and uploads of other keys took up to 6.1 s or got 500.

While a key had a key edit, each merge settled every version above the stable one, in the loop that applies all writes. A merge of named versions now reads only those, the self-copies
with their sources, and for each edit the versions down to the highest unchanged one that existed at it. So does a local edit of a drained target.
A profile then showed that each of a unit's 33 offers repeated the same scans of key edits. They now share them.

| Shipped, unshipped | Drain | Slowest other upload | Drain without the edit |
|---|---|---|---|
| 10,000, 500 of 20 kB | 2.8 s | 0.15 s | 1.7 s |
| 50,000, 500 of 20 kB | 2.8 s | 0.03 s | not run |
| 1, 5,000 of 20 kB | 14.9 s | 0.05 s | 11.2 s |

In 2,792 settlements of a key search with up to 5 writes, a full settlement afterwards changed no record. In random histories only the tombstones of null versions differed: they are now
ordered when they are next read. A merge that changes a key edit or the null version still reads every version above the stable one, and so does the collection of the key's tombstones.
[hist-08](bug-hist-08.md) and [fix8-02-local-copies](bug-fix8-02-local-copies.md) stay open, because they concern the number of key edits.
