# K-20: a header edit puts the old type and digest on an unshipped upload

- Class: WRONG
- State: fixed
- Found by: a review of the [rules for carried state](carried-state.md)
- Test: `TestHeaderEditKeepsTheTypeAndDigestOfAnUnshippedUpload` (test/simulation), `TestDigestHeadersAreRecognizedByTheWordsOfTheirNames` (internal/object)
- Cost: an upload that drains in cancels the headers of such an edit, as it already did beside `md5`

An object is replaced on the primary, and the failover precedes its shipping. A client edits one header on the new primary, and restates the others. After the drain, the new bytes have the old type and digest, so a client that validates the digest rejects them.

**Cause.** `IsContentHeader` recognizes the headers that describe the content by a list of names. Every other header of the edit applies to whichever content wins.

**Fix.** From cluster version 5, the headers of a self-copy are also bound to its content if it restates metadata that `IsDigestHeader` recognizes, such as `sha256` or `content-hash`. The upload then keeps all its own headers.
The names are matched as words since [fixes12-02](bug-fixes12-02.md), so `hashtags` binds nothing. The hashes of [replaced states](replaced-state.md) keep the shorter list, because every merge computes them.

**Rejected.** Recognizing a digest by its value: 32 or 64 hexadecimal digits are as often an ID, and binding on one would cancel ordinary captions.

**Rest.** An edit that restates no recognized digest is [K-20-type](bug-K-20-type.md).
