# headers: upload steps and bucket changes report a wrong role and no version

- Class: PROMISE
- State: fixed
- Found by: an independent check of the clients' record
- Test: `TestForwardedWritesReportTheirLeaseAndVersion` (test/simulation)
- Cost: upload steps have a version only from cluster version 3

Successful CreateMultipartUpload, UploadPart and bucket changes said `fenced` or `standby` around a change of epoch, because their role was sampled for the response. They had no `x-epochstore-version`.

Every step of an upload now reports the lease and the version of its commit. A bucket change reports the epoch of its submission, with the catalog revision after its origin as the sequence number.
