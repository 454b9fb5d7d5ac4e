# fixes12-01: a multipart object that cannot fit on the standby destroys its held copies

- Class: LOSS
- State: open
- Found by: an independent test of the fixes, that of [space11-02](bug-space11-02.md), which is incomplete
- Test: `TestMultipartUploadThatCannotFitEvictsNoHeldCopyOfTheStandby` (test/simulation), expected to fail
- Known issue: The parts of a multipart upload fill the standby's disks and evict its held copies, even if the whole object cannot fit there. `drain undo` then lacks those objects. Run any `drain undo` that you need, or add disks, before you upload an object that exceeds the standby's free space.

The standby had disks of 300 MiB and the only held copies of 200 photos. The primary accepted an object of 320 MiB in parts of 8 MiB. The object never shipped, and `drain undo` lacked 137, 71 and 43 photos in three runs.

**Cause.** Each part ships as a record of its own, and fits. While the upload is open, nobody knows the size of its object. The receiver refuses the completed object, but keeps the shipped parts,
which are referenced and thus no partial copy that could expire. So the disks stay full, and `HasRefusedCopy` stays false.

**Attempt.** Setting `HasRefusedCopy` after any refusal of partly stored content, so that the refusal of the completed object stops the eviction. It was not kept, for two reasons:

- It does nothing while the upload is open. The test, whose upload stays open for a minute, still lost 6 of 8 held copies.
- The parts never expire, so the standby stays full, and other objects stop replicating until the oversized one is deleted. In one run of the original case it kept all 200 photos,
  but the last of eight uploads of 2 MiB had not shipped at its check, 5 s later. Without the attempt all eight had.

**What a fix needs.** The query for chunks must say that they belong to an open upload, and the receiver must admit those only into free space. It must also release the parts of a completed object that it refuses.
Both change the protocol, and what a failover finds of an acknowledged part. Neither was built.
