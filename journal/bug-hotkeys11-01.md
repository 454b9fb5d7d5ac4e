# hotkeys11-01: conditional revocations between grants grow a key's edits without bound

- Class: PROMISE
- State: open
- Found by: an independent test of the fix of [hist-08](bug-hist-08.md)
- Test: the expected failure `TestConditionalRevocationsBetweenGrantsAreBounded` (internal/shard)
- Cost: none
- Known issue: During an outage, each conditional revocation of a versioned key that follows a grant adds a backlog entry. From 512 of them every edit of that key does, and its drain delays other writes to the shard by seconds.

The owner shared one version with a canned ACL and revoked that with `If-Match`, in turn, while the old primary was down. No request was refused. Another user uploaded to the same shard during the drain, on a busy machine:

| Edits | Backlog entries | Time to ship them | The other user's slowest upload |
|---|---|---|---|
| 5,000 cycles without the condition | 6 | 1.3 s | 0.06 s |
| 5,000 cycles | 9,496 | 18 s | 1.4 s |
| 600 cycles, then 40,000 plain tag edits | 40,696 | 55 s | 3.8 s |

No upload failed. The previous release stored every edit, so this is a remainder and no regression.

**Cause.** In `coalesceKeyEdit`, a grant ends the run of every ACL edit of another kind, so no such revocation becomes redundant. `checkKeyEditCount` refuses neither a revocation nor the owner's plain grant.
At `scanLimit` key edits, `coalesceKeyEdit` gives a new edit no run. Then plain edits stay too, and each merge reads all of them. By the code, a grantee's revocations and 512 key edits from before cluster version 5 lead there as well.

No fix was tried. A later revocation overwrites these, but to drop one, the rule that every register keeps its version has to hold across the grant.
