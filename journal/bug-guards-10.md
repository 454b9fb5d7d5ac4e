# guards-10: during a drain, a 403 reveals which private keys exist

- Class: SECURITY
- State: open
- Found by: an independent test of access
- Test: none yet
- Cost: none
- Known issue: During a drain, `x-epochstore-pulled` in a 403 reveals that a private key exists.

Only a key that exists is pulled. Commit d85694a removed the header from every 403, which broke the fix of [22.7](bug-22.7.md): the reader of a public upload in transit got 403 without `incomplete`.
That change is undone. The header must depend on whether the pulled record allows the reader.
