# fix28-02-drained: a header edit by mc rises above an upload that drains just before it

- Class: WRONG
- State: open
- Found by: an independent test of the fix for client5-01
- Test: `TestHeaderEditThatNamesItsVersionStaysBeneathADrainedUpload` (internal/tools/simulation)
- Cost: none
- Known issue: If the drain delivers an upload or a delete between the read and the copy of `mc cp --attr` in a versioned bucket, the earlier content becomes current again. The upload remains as a noncurrent version. Edit headers with one CopyObject request that has no version ID.

Over a link of 4 MB/s, mc did this to 3 of 68 keys. Its HEAD returned the old version while the pull was still running, and the pull ended before the copy.

**Why it has no fix.** The copy names a version that is noncurrent when the request arrives, which is exactly the request that restores a version.
A single store gives the same result if another client uploads between the two requests.
