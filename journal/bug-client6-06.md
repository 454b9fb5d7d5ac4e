# client6-06: `rclone touch` before the drain gives a drained upload the wrong checksum header

- Class: WRONG
- State: open
- Found by: an independent test of the clients
- Test: `TestTimeEditOfRcloneKeepsTheChecksumOfAnUnshippedUpload` (internal/tools/simulation)
- Cost: none
- Known issue: While an epoch is undrained, `rclone touch` of a multipart object puts the old content's checksum header on an unshipped overwrite, which rclone then refuses to download. The bytes are intact: download with `--ignore-checksum`, and upload again.

After the drain, `rclone copy` failed with "md5 hashes differ", in versioned and unversioned buckets. The object had the new bytes and the `x-amz-meta-md5chksum` of the old ones.

**Cause.** rclone sets the time with an unconditional self-copy that restates every other header. Such an edit also governs content that drains in.

**Why it is open.** No fix was built; these were only argued. Skipping a restatement, as for grants, does not apply: the headers are one register, and the copy changes one of them. Merging each header by itself needs a new
stored form, and would drop a value that a user restated on purpose. Binding every copy that has this header to its content would also cancel the revocation that such a copy makes, and could leave an unshipped upload public.
