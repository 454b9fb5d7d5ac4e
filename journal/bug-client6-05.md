# client6-05: during a drain, mc writes truncated files

- Class: WRONG
- State: prevented in a strict bucket; otherwise a remainder outside the fault model
- Found by: an independent test of the clients
- Test: `TestListedSizeInAStrictBucketMatchesALaterDownload`, `TestStaleListingOfAnAvailableBucketIsDetectable` (test/simulation), `TestMCDownloadsNoStaleTreeFromAStrictBucket` (test/interop)
- Known issue: In an available bucket, while an epoch is undrained, `mc cp -r`, `mc mirror` and `mc mv -r` silently truncate an object that an unshipped overwrite has made longer. Make the bucket strict, wait for the drain, or use aws-cli, rclone or s3cmd.

Keys had 10,000 shipped bytes and an unshipped overwrite of 20,000. During a slow drain, the three commands exited with 0, and 57 of their 60 files held the first 10,000 bytes of the new content.

**Cause.** A listing does not pull, so it gives the old size. The GET pulls and returns the new content with its correct length, of which mc keeps only the listed number of bytes.

**Fix.** A [strict bucket](strict-buckets.md) refuses the listing until the drain has ended. With real mc, `mc cp -r` exits with 1 during the outage, and copies every byte afterwards.
In any bucket, the source that `mc mv` deletes is [held](held-copies.md) whole, and `drain undo` restores it (`TestUndoRestoresTheWholeSourceOfAMove`).

**Remainder.** While the old primary is away, the new one has the same state whether or not an overwrite is unshipped. An available bucket must answer the listing in both cases,
and must return the overwrite after the drain. So the two answers can differ. The GET equals that of a client which never listed, so it cannot be refused. The listing says
`x-epochstore-undrained: true`, and `If-Match` with its ETag gets 412, but mc uses neither. `drain undo` restores the source that `mc mv` deleted (`TestUndoRestoresTheWholeSourceOfAMove`). These options were rejected:

| Option | Why not |
|---|---|
| A listing pulls the keys of its page | It costs up to 1,000 pulls for each page, and only narrows the window. The overwrite still arrives between the two requests if the old primary returns then, or if the body is too large to pull, as in the test |
| A GET does not pull | It would serve revoked objects for the whole drain, and the drain can still arrive between the two requests |
| Refuse listings in every bucket | It blocks users for the whole outage |
