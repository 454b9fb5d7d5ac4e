# record5-02: `switchover` reports only its timeout after it has moved the primary

- Class: PROMISE
- State: fixed
- Found by: an independent check of the clients' record
- Test: `TestInterruptedSwitchoverSaysThatThePrimaryMayHaveChanged` (internal/control/coordinator)
- Cost: none

With `--timeout 2s`, the command failed with "--timeout of 2s elapsed" although the other cluster had become the primary. The manual said only that a timeout changes nothing.

**Cause.** The timeout also bounds the steps after the promotion has begun, and their error did not say so.

**Fix.** That error now says that the promotion is not undone, for `failover` too, and the manual states it. The command still fails, because it has not checked the result.
