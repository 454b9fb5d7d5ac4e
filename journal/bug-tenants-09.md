# tenants-09: after a forced failover from a backup, the drain ends before the deletes arrive

- Class: SECURITY
- State: fixed
- Found by: an independent test of 5a4f9e05
- Test: `TestEpochDrainsOnlyAfterTheForcedClusterIsReconciled` (internal/control/coordinator)
- Cost: such a drain also lasts for the reconciliation, one round trip for each 1,024 records of a shard

For 5.6 s a strict bucket served a deleted public object with `x-epochstore-undrained: false`, and a header edit restored it for good.

**Cause.** The coordinator recorded the drain when the complete copy had ended. Deletes whose tombstones were collected arrive only with the reconciliation, which follows the copy.

**Fix.** An epoch is drained only once its peer is reconciled. A forced failover always leaves an undrained skipped epoch, under which `FindUnsettledKeys` and the gateway ignore backlog
summaries and the shards' evidence. So strict buckets, the outage rules, imports, the feed, restores and the response header all follow from that one record. The original case passes on real processes.

**What failed.** A simulated test with 3,000 keys and a round trip of 800 ms passed without the fix, because the reconciliation ended before the drain was recorded. It was dropped.

**Independent test.** The original case passes, as does one that forces the primary itself from a backup; later drains still end, also after the other cluster is written off.
