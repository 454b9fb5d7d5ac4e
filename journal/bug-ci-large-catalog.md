# ci-large-catalog: a test required 64 bucket changes to finish within a fixed time

- Class: PROMISE
- State: fixed
- Found by: CI, twice, at load averages of 90 and 120
- Test: `TestLargeCatalogDoesNotStopObjectWrites` (test/operation)
- Cost: none

**Cause.** Eight CORS documents of 60 KB fill the window of bucket changes, and a change that waits too long for it gets 503 without effect. The test sent 64 at once with retries off, so it failed wherever eight commits were slow.

**Fix.** The test repeats a CORS change after that refusal, and after no other error. Its subject, that no upload fails meanwhile, is checked as before.
