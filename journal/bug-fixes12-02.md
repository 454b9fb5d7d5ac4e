# fixes12-02: metadata that is no digest cancels an acknowledged header edit

- Class: WRONG
- State: fixed
- Found by: an independent test of the fixes. The fix of [K-20](bug-K-20.md) caused it, and no release has it
- Test: `TestSelfCopyCarriesNoDigestInMetadataThatOnlyResemblesOne` (internal/object)
- Cost: a digest under a name such as `original-hash` is no longer recognized, and falls under [K-20-type](bug-K-20-type.md)

During an outage a client added a caption by a self-copy, and restated metadata such as `face-natasha-1`, `url-xxhdpi`, `geo-hash` or `device-fingerprint`. An older unshipped upload then cancelled the caption, in 12 of 12 cases.

**Cause.** The pattern for the names of digests matched inside words, and took `hash`, `digest` and `fingerprint` beside any other word and with any value.

**Fix.** An algorithm counts only as a whole word. A word that names no algorithm counts only as the whole name, or after a word such as `content`. `hash` and `digest` also need a hexadecimal or base64 value.
The patterns belong to cluster version 5, which was not yet released.

**What failed.** Requiring such a value of `fingerprint` too broke the test of K-20, whose fingerprints are short.

**Rejected by reasoning.** Checking only the value of such names: a geohash is valid base64, and a device's fingerprint is often a real digest of something else.

In the original case on real processes, none of the 12 captions is lost.

**Limit.** A name with an algorithm binds the edit even if it describes other bytes, as `thumbnail-sha256` does. So did `thumbnail-md5` before.
