# fencing-10: one user's bucket changes stall all writes

- Class: HANG
- State: fixed
- Found by: an independent test of fencing
- Test: `TestEveryChangeOfABucketSettingIsWindowedAndCheckedAgainstItsOrigin` (internal/control)
- Cost: changes beyond the submission window wait or get 503

Lifecycle, policy, versioning, ownership and public-access changes bypassed the submission window, so a flood of them delayed the renewal of leases.
They now pass the window, and the test fails for a bucket command that does not. In the original case, 0 of 83 object writes now fail, and the slowest takes 1.6 s on a busy machine.
