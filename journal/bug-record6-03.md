# record6-03: after a failback, a cluster serves an object that it had denied

- Class: SECURITY
- State: fixed
- Found by: an independent check of the clients' record
- Test: `TestPulledPendingRecordIsEnforcedAfterFailback` (internal/replication), `TestStandbyEnforcesUnpulledPendingRecordOnlyAfterBeingPrimary` (internal/shard)
- Cost: while a shard of the standby has pending offers, each read looks up one more row, as on the primary (not measured)

A public object was overwritten with a large private one behind a cut link. The new primary pulled the record and answered 403. After a failback before the body had arrived, the same cluster returned the old bytes to anonymous users.

Authorization saw a pending record only while the shard owned its logged epoch. It now also sees it on a standby, if a pull has brought one of the key's offers or their row is from an earlier epoch ([fix34-01](bug-fix34-01.md)).
Such a read says `x-epochstore-pulled: incomplete`. A standby ignores the other pending offers as before.
The restriction ends as on the primary: when the body or a later change arrives, or the sender is rebuilt or restored.
