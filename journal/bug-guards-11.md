# guards-11: a later user of the same name inherited access by policy

- Class: SECURITY
- State: fixed
- Found by: an independent test of access control
- Test: `TestProtocol/LaterUserInheritsNothing` (test/protocol)
- Cost: an `Allow` for `*` that only `aws:username` limits now counts as public

Writing a policy back unchanged bound a deleted principal's name to the new user. A condition on `aws:username` also passed `BlockPublicPolicy`.

PutBucketPolicy now refuses a name that the current policy binds to another ID. Showing the ID in GetBucketPolicy instead would not protect clients that keep their own copy of the document.
`aws:username` still matches by name, but no longer makes a policy non-public, so a public access block stops it.

Its case is now refused at its first policy. A copy that expects that refusal passes on real processes.
