# State that a self-copy only copies

**Problem.** s3cmd, rclone and mc edit one header by reading all of an object's metadata and writing it back. On a new primary that metadata may be stale, and writing it gave it the new epoch.
That published private uploads ([client5-02](bug-client5-02.md)), put a wrong checksum on intact bytes ([client6-06](bug-client6-06.md)) and undid restorations ([client6-01](bug-client6-01.md)).

**Decision.** `object.FindCarriedState` classifies a self-copy against the record that it finds. On an unsettled key:

| The request | Rule |
|---|---|
| Makes a shared object private | Its ACL stores the removed grants as `ResetGrants`. Without versions it also starts a `Delegation`, which collects the ACL that drains in |
| Is an ACL document within `ResetGrants` | It joins that delegation, and so keeps only what the drained ACL grants too. Where the key can have versions it gets 503 |
| Restates a digest, an encoding or an envelope | Only its headers are bound to the content |
| Names the current version, and changes no header or tag | 503 |

The first three are decided when the write is applied. Deciding them at the gateway would need a read and a condition on its result, which fails on hot keys.

## Options

| Option | Result |
|---|---|
| Infer the reset from equal versions of the headers and the ACL, as a prototype did | It needs no new field, but forgets the removed grants once a drain replaces the delegation's base. s3cmd repeats a request for 45 s, so the drain can fall between its two requests. A versioned copy has no delegation at all |
| Accept the second request in a versioned bucket | The prototype failed two histories with it. A key edit has no delegation, so it shared the version that drained in |
| Treat a canned ACL as a restatement too | An explicit `public-read` could then be cancelled. s3cmd always sends a document |
| Require the document to equal the removed grants | A bucket that ignores public ACLs hides some of them from the client, so a subset counts |
| Clear `ResetGrants` after the second request | Its repetition after a lost response would be a deliberate share |
| Bind every restated header | It would cancel ordinary caption edits |
| Bind the whole copy if it restates a digest | It would cancel the revocation that the copy makes |

Only the first two were built, in the prototype. The others were rejected by argument.

## Evidence

The key search has the spaces `resets` and `digests`, and checks after every step that no version has the digest of other bytes.
`TestHeaderEditsStayBeneathUnshippedChanges` runs s3cmd, rclone and mc through an outage of real processes.

A longer search found that a self-copy with a public ACL got 200 and left its object private, if it followed a reset and any merge of the key. The merge had counted
`ResetGrants` as replaced, although the drain had left them. It cannot always tell. A 412 for that copy refused an owner's ordinary header edit, so it gets the [intersection](replaced-state.md) like any other.

## What remains

- `IsContentHeader` is a list of names. A digest under another name, and `Content-Type`, still reach content that drains in, unless the copy has a condition.
- For two minutes after a merge beneath a reset, a self-copy that states the removed grants leaves the object private, even if the drain had left them.
- A forced failover may have missed that versioning was enabled, so until its drain every bucket is treated as versioned.
- If a second failover falls between s3cmd's two requests and the copy has not shipped, the second is an ordinary ACL edit.
