# admin4-02: while the node that knew of a lost body was down, a rebuild retired its last copy

- Class: LOSS
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestReplicaReportsABodyThatItCouldNotServe` (internal/storage/rowstore)
- Cost: a replica that fails to read a body for another one scrubs at its next start, unless a pass has completed by then

A body was corrupt on all replicas of the primary. A read found it, and `status` reported it on the leader. After that node was stopped, `rebuild` needed no `--write-off`, and retired the standby's intact copy.

The followers had failed to read the body when the leader asked them for it, but recorded nothing.

A replica now marks such a body as suspect. That counts against its shard as a source at once. Within ten seconds the replica repairs the body or counts it as lost, so `status` reports no loss that another replica can repair.
