# client6-06: `rclone touch` before the drain gives a drained upload the wrong checksum header

- Class: WRONG
- State: fixed
- Found by: an independent test of the clients
- Test: `TestTimeEditOfRcloneKeepsTheChecksumOfAnUnshippedUpload` (test/simulation); `TestSearch/digests` (test/keysearch)
- Cost: applies from cluster version 4; content that drains in keeps all its own headers, so it does not get the time or caption of such an edit

After the drain, `rclone copy` failed with "md5 hashes differ", in versioned and unversioned buckets. The object had the new bytes and the `x-amz-meta-md5chksum` of the old ones.

**Cause.** rclone sets the time with an unconditional self-copy that restates every other header. Such an edit also governs content that drains in.

**Fix.** A self-copy that restates a header for which `object.IsContentHeader` holds binds only its headers to the content. Its ACL stays unbound, so a revocation holds,
which was the objection to binding the whole copy. The headers are a list of names, so an application's own name for a digest escapes it. See [carried state](carried-state.md).
