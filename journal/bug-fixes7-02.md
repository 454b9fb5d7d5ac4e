# fixes7-02: an empty replica that catches up from a restored one before its watermarks counts as current

- Class: LOSS
- State: fixed
- Found by: an independent test of the fix for restore7-02
- Test: `TestRestoredReplicaBesideAnEmptyOneIsCheckedByLateWatermarks` (internal/multiraft)
- Cost: such a replica reports `DiskRestored`, and needs both peers at a restart, until its watermarks arrive

This is the remainder of [restore7-02](bug-restore7-02.md). The shard started without the control group, and the empty replica caught up. Incomplete watermarks then stopped only the restored replica,
and the other two elected a leader without the lost writes. If the restored replica had restarted meanwhile, they did not even stop that one. This was run in virtual time.

**Fix.** A replica that has lost entries, and is confirmed beside a restored voter without its watermarks, becomes restored itself. The rule for two restored replicas then applies, also across restarts.

**Rejected: waiting for the watermarks.** It passed the same test, but `failover --force` refuses a cluster without a shard leader, and only that command can bring a control group back after the loss of both other sites.
