# storage-02: an old copy of a pack disk accepted no fragment

- Class: PROMISE
- State: fixed
- Found by: an independent test of storage
- Test: `TestOldCopyOfADiskAcceptsFragments` (internal/pack/disk)
- Cost: none

A disk was replaced by an older copy of itself while its node ran. It was `healthy`, but every write failed, because the node remembered shard directories that the copy lacked.

The fix for 21.12 removed the cause: a disk that returns to service is attached again, which forgets those directories. Any failed write also starts a probe, which does the same.
