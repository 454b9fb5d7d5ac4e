# ci-12: tests of real processes assert a state that they have not waited for

- Class: PROMISE
- State: fixed
- Found by: a review of the tests
- Test: `TestOutageWithSecondFailoverDuringTheDrain` (test/interop), `TestOldAndEmptyDisksFailNoRequestToOtherNodes` (test/scenario)
- Cost: none

None of these is known to have failed in CI. The first five failed once a temporary delay or fault in the product forced the order, and pass with it now. The last two are from reading.

| Test | What it assumed | It now waits for |
|---|---|---|
| Both outage tests | The primary confirms a date of the standby within 0.5 s. ci-5 corrected one of three such checks. | The 304 and the 206. Until then, only the standby may answer, with the whole body. |
| `TestOldAndEmptyDisksFailNoRequestToOtherNodes` | A wiped node without a recovering replica has recovered. It may have no replica yet, and the test then stopped a second node. | Every assigned replica, in `WaitUntilHealthy` |
| `TestRequestsPullPhotosDuringByteBoundDrain` | A second read needs no pull, even after an incomplete one. | A read without an incomplete pull |
| `TestBacklogDrainsUnderLoadOnHotKeys` | One status knows the backlog, which takes every shard's confirmation within 250 ms. | A known backlog |
| `TestNoProcessOutlivesSupervisor` | `dev up` accepts faults when it has printed its hints. | An accepted fault |
| `TestPoliciesAndLifecycleAcrossFailoverAndDrain` | A task that runs every 10 s has run after 10 s, and a 503 shows an expiry. | The expiries, in presigned listings |
| `TestResumedNodeDropsWritesAbandonedInAnEarlierEpoch` | A process has stopped when SIGSTOP has been sent. | The stopped state |

The standby may now delay its 304 for a merged date that the primary issued, because the issuer depends on the duration of the phases. The check of an unchanged object still allows no delay for the peer's date.

The pull test needs 10 pulls and had 11 to 17 in 26 runs, because its photos drained before the first read. Its link is now slower until the reads begin, with the same assertions.
