# ci-3: a failed CI run does not name its tests

- Class: PROMISE
- State: fixed
- Found by: two failed CI runs
- Test: none; `.ci/run` prints the summary
- Cost: none

Only the end of CI's output is kept, and it held logs of nodes. `.ci/run` now ends with the first lines of each failure and the names of the failed tests.

Both refusals were of commit 64c2604's line of work, whose tree is no longer in use. The one in `go test ./...` was `TestSeededFaults/seed=2`, where a multipart upload got 400 in an undrained epoch.
The test that failed in `test/interop` was not identified.
