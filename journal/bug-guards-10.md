# guards-10: during a drain, a 403 reveals which private keys exist

- Class: SECURITY
- State: fixed
- Found by: an independent test of access
- Test: `TestDenialReportsAPullOnlyToPermittedReaders` (test/simulation)
- Cost: if the old primary does not answer a pull, the 403 of a reader whom only the unshipped ACL would allow does not say `incomplete`

Only a key that exists is pulled, so `x-epochstore-pulled` in a 403 told an anonymous client which private keys had an unshipped change.

Removing the header from every 403 broke [22.7](bug-22.7.md): the reader of a public upload in transit got 403 without `incomplete`.
`denyRead` now keeps the header if the user may list the key, or if the pending record or the bucket allows the access. The delay of a pull can still be measured.

Its case passes on real processes.
