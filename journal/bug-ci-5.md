# ci-5: the outage test expects the primary to confirm a date within 0.5 s

- Class: PROMISE
- State: fixed
- Found by: a failed CI run
- Test: `TestOutageNeitherLosesNorPublishesObjects` (test/interop)
- Cost: none

The test failed in its last phase in CI. The summary had only four lines of its output, so the failing check is not known. It passed about 90 further runs,
with random clock offsets and with six times the keys among them.

With one node after another paused for 0.7 s, it failed in 3 of 3 runs, each time in one check alone: the standby answered 200 instead of 304 to a date that it had issued itself.
That is the documented answer when the primary does not confirm the date within 0.5 s, so the check depended on a speed. It is the last check of the phase, which fits the time of the failure.
This is the probable cause, not a proven one.

The check now waits for the 304 and the 206, and requires the whole, correct body until then. `.ci/run` now ends with 30 lines of each failure, without the nodes' routine logs,
and a client's error output comes before its standard output.
