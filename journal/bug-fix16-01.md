# fix16-01: With three nodes, one slow pack disk stops packing

- Class: HANG
- State: fixed
- Found by: an independent test of the fix for a slow pack disk
- Test: `TestLateBackgroundFragmentContinuesIfTheOtherNodesCannotHoldACode` (internal/pack/packstore)
- Cost: a pack that has no code without its slow disks is written at their rate

On 2 x 3 nodes, one pack disk wrote 1 MB/s. A pack of about 60 MiB timed out after 30 s, was deleted and was written again, without end. `compact` failed.

The fix for [overload-slow-disk](bug-overload-slow-disk.md) let every late fragment time out, so that its pack could use a narrower code. But 1 + 2 is the narrowest, so the write failed.
The same applied to two slow disks among four nodes, and to a slow node that was the only one in the third failure domain.

A late fragment now times out only once the nodes with a durable fragment can hold a code. Until then, the progress of its disk extends the timeout.
In one run on real processes, the same 80 MiB were packed within 110 s, and `compact` succeeded.
