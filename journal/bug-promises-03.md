# promises-03: a chaos run cannot replace a disk after a failed attempt

- Class: PROMISE
- State: fixed
- Found by: `chaos --seed 3009`
- Test: `TestDiskReplacementCanBeRepeatedAfterAFailure` (test/storage)
- Cost: none

The fault `fail-disk` replaced its disk while all three sites were cut from each other, and the run failed with "no such file or directory". The nodes were not at fault.

**Cause.** The local cluster's `ReplaceDisk` removes the directory and then adds the disk. If that failed, every further attempt failed to rename the absent directory.

**Fix.** An absent directory counts as a failed disk.
