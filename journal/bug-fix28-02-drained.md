# fix28-02-drained: a header edit by mc rises above an upload that drains just before it

- Class: WRONG
- State: remainder outside the fault model
- Found by: an independent test of the fix for client5-01
- Test: `TestHeaderEditThatNamesItsVersionStaysBeneathADrainedUpload`, `TestHeaderEditAfterTheWindowLeavesTheDrainedUploadRecoverable` (test/simulation)
- Cost: none
- Known issue: A self-copy that names its version restores it if it arrives over two minutes after the drain covered that version. The drained upload remains as a noncurrent version.
- Remainder: A self-copy that names its version restores it if it arrives over two minutes after the drain covered that version. The drained upload remains as a noncurrent version.

Over a link of 4 MB/s, mc did this to 3 of 68 keys. Its HEAD returned the old version while the pull was still running, and the pull ended before the copy.

**Cause.** The copy names a version that is noncurrent when the request arrives, which is exactly the request that restores a version.
A single store gives the same result if another client uploads between the two requests.

**Mitigation.** For two minutes after the merge, such a copy with `REPLACE`, or a part of one, gets 412. See [replaced state](replaced-state.md).
