# search2-01: an edit that is bound to replaced content makes a grantee's ACL edit private

- Class: PROMISE
- State: fixed
- Found by: a wider run of the key search
- Test: `TestEditBoundToReplacedContentDoesNotAffectEditOfGrantee` (internal/object), `TestReplay` and `TestSearch/bound-grantees` (test/keysearch)
- Cost: a grantee's edit during a drain stores one more ACL, which is empty unless a bound edit lies beneath it

The owner edited an ACL with `If-Match`, an unshipped upload replaced that content, and a grantee edited the ACL. After the drain the object had no grants.
It lost those of the upload, and the grantee's edit was cancelled even if it had found the new content. Release 1.1.0 cancels no grantee's edit, so its merge keeps the grants.

A bound edit must have no effect on other content. But a `Delegation` kept only the highest write beneath the grantee's edit. If that was bound to replaced content,
it still counted as a change of the authority, and the writes beneath it were unknown, so the merge removed every grant.

A `Delegation` now also keeps those writes without the bound edits, and reverts to them when newer content arrives, as a record does.
A merge ignores an edit that is bound to replaced content. An unconditional revocation beneath it still holds.

The oracle is unchanged. In spaces that the tests do not run, it expects more grants than the grantee rule gives in two cases. A grant that a grantee's own bound edit removed
stays removed on new content if a grantee's unconditional edit follows. An edit of a cancelled ACL is cancelled when another write drains in beneath that ACL, even if no grant changes.
This was shown in the key search, not on real processes.
