# limits-K32: logs that a burst has filled are never packed

- Class: HANG
- State: fixed
- Found by: an independent test of limits
- Test: `TestLogsArePackedOnFileSystemsThatTheyHaveFilled` (test/simulation)
- Cost: packs on the file system of a log can take half of its reserve until the packed segments are removed

After a burst on five nodes with one file system each, the logs held 956 of 1,500 MiB for good, and a third of the later uploads got 507.

**Cause.** The reserve of packs is larger than that of the log, so the log could take the space that packing needs.

**Fix.** Uploads are [throttled](space-admission.md) first. If a log still fills its disk, as a standby's can, packing may use the reserve of each pack disk that shares a file system with a log.
It borrows at most the size of that log, and only for a code that is cheaper than three copies. A dedicated pack disk would never get the space back, and keeps its reserve for rewrites.

**Independent test.** The original case stored every upload, and mixed loads on nearly full disks with killed and paused nodes lost nothing.
