# fix3-03: a version that keeps being replaced keeps an epoch undrained

- Class: HANG
- State: fixed
- Found by: an independent test of the fixes
- Test: `TestReplacedVersionShipsWhileEpochIsUndrained` (internal/replication)
- Cost: the cost of drain-04 now also applies during a drain, to versions of the current epoch

After a failover and a failback, a removal of the first epoch waited for the body of the current version. Each further removal cancelled that transfer,
because nothing was pinned while an epoch was undrained.

The primary now pins a version that it wrote in the current epoch, also during a drain. No undrained write ranks above such a version. Once the epoch has ended,
a removal cancels the transfer again. A later key edit could reach the pinned version on the peer, so a unit with one carries the removal too
(`TestKeyEditShipsWithRemovalOfPinnedVersion`).

The original case had drained at its first check, 10 s after the link healed. Before, it was undrained for all 80 s.
