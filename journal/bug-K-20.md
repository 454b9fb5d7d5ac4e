# K-20: a header edit puts the old type and digest on an unshipped upload

- Class: WRONG
- State: open
- Found by: a review of the [rules for carried state](carried-state.md)
- Test: `TestHeaderEditKeepsTheTypeAndDigestOfAnUnshippedUpload` (test/simulation)
- Cost: none
- Known issue: A header edit by self-copy during an outage puts the `Content-Type` that it restates, and a digest in user metadata under an unrecognized name, on an unshipped upload that drains in later. Send the copy with `x-amz-copy-source-if-match`.

An object is replaced on the primary, and the failover precedes its shipping. A client edits one header on the new primary, and restates the others. After the drain, the new bytes have the old type and digest, so a client that validates the digest rejects them.

**Cause.** `IsContentHeader` recognizes the headers that describe the content by a list of names. Every other header of the edit applies to whichever content wins.

No fix was attempted.
