# import9-01: an import into an emptied bucket skipped its keys

- Class: LOSS
- State: fixed
- Found by: importing from MinIO on separate processes
- Test: `TestImportRefusesABucketWithTombstones` (test/migration)

After a trial import, the objects were deleted and the import was started again at once. The bucket listed as empty, so the import opened and kept the tombstones.
All 17 keys were `skipped`, and `import close` succeeded on an empty bucket. A few seconds later, after the collection, the same commands would have imported every key.

`import start` now asks every shard for any record of the bucket, and refuses while one has a tombstone or a purge. It asks the standby too, which [must answer](bug-open10-01.md).
