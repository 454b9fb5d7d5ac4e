# fix30-01: after a rebuild, `drain-report` shows zero counts for a written-off epoch

- Class: WRONG
- State: fixed
- Found by: an independent test of the fix for admin5-05
- Test: `TestRebuildLosesTheResultsOfAWrittenOffEpoch` (internal/control)
- Cost: none

An epoch that was written off on some shards had drained 20 uploads. After its cluster was rebuilt, the report showed none, and did not say that the shards had lost their results.

**Cause.** Lost results were recorded only for drained epochs, which sufficed while [abandoned ones had no report](bug-admin5-05.md).

**Fix.** They are recorded for abandoned epochs too, including those that the rebuild itself abandons.
