# guards-10: during a drain, a 403 revealed which private keys exist

- Class: SECURITY
- State: fixed
- Found by: an independent test of access control
- Test: `TestRequestsPullPhotosDuringByteBoundDrain` (test/scenario)
- Cost: none

A 403 carried `x-epochstore-pulled` only for keys that exist. `sendError` now omits the header from every 403.
The pull itself remains, because the decision needs the object's ACL, and so does its delay. In its case on real processes, 0 of 20 existing keys had the header.
