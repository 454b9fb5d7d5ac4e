# admin6-01: `shard restore` brings back a deleted object if its key is uploaded again during the restore

- Class: SECURITY
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestCopyWaitsForUploadsAfterItsScan`, `TestWriteOffCoversUploadsAfterTheScanOfACopy` (test/simulation)
- Cost: a restore or reconciliation also waits for the backlog that has built up during its copy

The seed had missed eight deletes whose tombstones were collected. The keys were uploaded again during the restore. After it, the standby served the deleted content, with its public ACL, until the uploads shipped.

**Cause.** A key without a record gets no entry in the copy. The later query for collected deletes found the new record, so the seed kept the old one, and nothing waited for the upload.

**Fix.** The last stage of a restore or reconciliation reads the source's version once, and waits until the source has shipped through it. A new leader repeats all stages.
`--write-off` now covers unreadable bodies until the restore ends, because this wait can meet one too.

A source whose leader runs 1.1.0 reports no version. A restore from it ends without the wait, as before.
