# admin5-02: after a forced failover, `drain-report` defaults to an empty skipped epoch

- Class: WRONG
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestDrainReportDefaultsToTheOtherClusterAfterAForcedFailover` (test/simulation)
- Cost: none

Twelve unshipped uploads were superseded after `failover --to b --force`. The runbook's `drain-report`, without an epoch, reported no settled object.

**Cause.** The default was the record before the current epoch, which then stands for the skipped epochs of the new primary itself.

**Fix.** The default passes over such a record. A skipped epoch of the other cluster remains the default, because that cluster may have written in it.
