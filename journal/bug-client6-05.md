# client6-05: during a drain, mc writes truncated files

- Class: WRONG
- State: open
- Found by: an independent test of the clients
- Test: `TestListedSizeMatchesALaterDownload` (internal/tools/simulation)
- Cost: none
- Known issue: While an epoch is undrained, `mc cp -r`, `mc mirror` and `mc mv -r` silently truncate an object that an unshipped overwrite has made longer, and `mc mv` then deletes the source. Wait for the drain, or use aws-cli, rclone or s3cmd.

Keys had 10,000 shipped bytes and an unshipped overwrite of 20,000. During a slow drain, the three commands exited with 0, and 57 of their 60 files held the first 10,000 bytes of the new content.

**Cause.** A listing does not pull, so it gives the old size. The GET pulls and returns the new content with its correct length, of which mc keeps only the listed number of bytes.

**Why it is open.** No fix was built; these were only argued.

| Option | Why not |
|---|---|
| A listing pulls the keys of its page | It costs up to 1,000 pulls for each page, and only narrows the window. The overwrite still arrives between the two requests if the old primary returns then, or if the body is too large to pull, as in the test |
| A GET does not pull | It would serve revoked objects for the whole drain, and the drain can still arrive between the two requests |
| Refuse listings until the drain ends | It blocks users for the whole outage |
