# core-03: the documented safe share publishes unseen content

- Class: SECURITY
- State: open
- Found by: an independent test of the core
- Test: none yet
- Cost: none
- Known issue: During a drain, an ACL edit with `versionId=null` can publish content that arrived after the client's read, and a self-copy that restates a public ACL can undo a revocation that arrived since.

Both requests pull the key before they are evaluated, and neither names the state that the client saw. 10 of 10 keys of each kind became public.
