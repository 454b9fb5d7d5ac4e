# fix37-02: the copy of an unchanged null version gets 412 throughout a drain

- Class: PROMISE
- State: fixed
- Found by: an independent test of the fix for fix35-02
- Test: `TestSelfCopyOfANoncurrentNullVersionFailsOnlyIfItsPullReplacesIt` (test/simulation)
- Cost: the histories that this refusal covered are part of fix37-01

Beneath a version of the new epoch, every attempt got 412 while a large upload was pending. A copy whose `If-Match` named the pulled upload got one needless 412. Both were regressions from [fix35-02](bug-fix35-02.md).

**Cause.** The guard refused whenever it could not tell what the pull had replaced, and each attempt pulls again.

**Fix.** It refuses only a `null` version that must have come with the pull, and never content that `If-Match` names.
