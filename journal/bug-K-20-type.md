# K-20-type: a header edit without a digest puts the old type on an unshipped upload

- Class: WRONG
- State: open
- Found by: the rest of [K-20](bug-K-20.md)
- Test: `TestHeaderEditWithoutADigestKeepsTheTypeOfAnUnshippedUpload` (test/simulation)
- Known issue: A header edit by self-copy during an outage puts the `Content-Type` that it restates on an unshipped upload that drains in later, unless it also restates a digest. So it does with a digest whose name does not say that it is one. Send the copy with `x-amz-copy-source-if-match`.

A PNG is replaced by a JPEG, and the failover precedes its shipping. A client adds a caption on the new primary and restates `image/png`. After the drain the JPEG has the caption and that type.

**Cause.** The headers are one register, so the edit wins or loses as a whole.

**Attempt.** Binding the headers of every copy that restates `Content-Type`. The test then got the right type, and lost the acknowledged caption. Clients that read the headers first all restate the type,
so that would cancel their edits beneath any unshipped upload, although most overwrites keep the type. It was not kept.

**What a fix needs.** The type as a register of its own, in records, key edits and their merges. That was not built.
