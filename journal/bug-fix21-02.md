# fix21-02: after a failback before the drain, a version validates by the date of a covered one

- Class: WRONG
- State: fixed
- Found by: an independent test of the fix for record-19-versions
- Test: `TestDateOfACoveredVersionDoesNotValidateAfterAFailbackBeforeTheDrain` (internal/shard)
- Cost: after a failback, the dates of new current versions give 200 until the cluster's own earlier epoch has drained

Cluster a dated a version an hour ahead. After a failover b wrote a second version, and the role returned to a while epoch 1 was undrained. An hour later a gave the first date to a third version, and that date gave 304 and 206.

The validator assumed that a cluster knows the dates of its own undrained epoch. But a write reads only the date of the current version and of deleted ones.

While an epoch that ended in an unplanned failover is undrained, no date of a later epoch validates a current version, whichever cluster owned it. After the drain, the epoch's latest date is the bound.
