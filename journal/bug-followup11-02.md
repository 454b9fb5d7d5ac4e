# followup11-02: `changes --start now` skips events if it restarts within its first page

- Class: LOSS
- State: fixed
- Found by: an independent test of the fix of [feed11-03](bug-feed11-03.md), which covered only `--start inventory`
- Test: `TestPipedChangesFromNowResumeWithinTheirFirstPage` (test/scenario)
- Cost: one more request at the first start

The program behind `epochstore changes --follow --start now --cursor-file` was killed before it had applied its first event. The restart skipped that event and the 20 uploads that followed, in 3 of 3 runs.
Nothing was skipped if the first request had ended without an event. [connectors-05](bug-connectors-05.md) widened the gap: release 5a4f9e05 lost only the printed event in 2 of 3 runs.

**Cause.** Into a pipe, the command stored no cursor for a first page with events, so the restart began at a later `now`.

**Fix.** The command first requests a cursor without waiting, stores it, and prints only what follows it. The case passes on separate processes.

**Independent test.** The original case skipped none of 63 events.
