# retention-05: a revoked video becomes public on the standby

- Class: WRONG
- State: fixed
- Found by: an independent test of failovers
- Test: `TestOverwrittenContentShipsWithItsLastMetadata` (internal/replication)
- Cost: none

Once the content had been overwritten, `offerLatestMetadata` published the record as it was first read, without the edits made since.
Cancelling the transfer would starve a key that is overwritten continuously. So the leader now watches the record during the transfer, and the shard
keeps its last state when the content is replaced. If the watch missed that moment, the shipment starts again with the current record.
