# fencing-02: the old primary acknowledges writes in its old epoch with the network intact

- Class: WRONG
- State: fixed
- Found by: an independent test of fencing
- Test: `TestReplacedGroupStaysFencedWithoutVotersInTheForcedCluster` (internal/control/coordinator)
- Cost: a starting node waits up to 1 s for a silent node of the other cluster, as it did for a silent voter

A starting node asked only its voters for a newer control group, and after a long outage none of them is in the forced cluster. It acknowledged 3 to 7 writes.

It now also asks every node of the other cluster. It gives up its lease at the first sight of a later group, before any transfer of the catalog, and stores that fact, so a restart behind a cut cannot resume the old epoch.
In the case, a acknowledged no write in 8 attempts.
