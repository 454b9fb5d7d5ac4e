# admin6-03: `shard restore` ends with unreadable objects if their keys are overwritten during the restore

- Class: WRONG
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestCopyWaitsForUploadsAfterItsScan` (test/simulation)
- Cost: that of admin6-01

The standby's packs could not be decoded. Twelve keys were overwritten after the copy had passed them. After the restore and a failover, reads of 8 or 9 of them got 503 or timed out.

**Cause.** The seed had the records, so the copy sent no body. When the restore asked for the lost bodies, the primary had replaced them, and nothing waited for the overwrites.

**Fix.** The wait of [admin6-01](bug-admin6-01.md) takes its target after the last request for a body, so it covers every write that has replaced one.
