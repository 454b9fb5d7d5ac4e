# operators-04: the audit outbox kept a rotation of the master key from ending

- Class: HANG
- State: fixed
- Found by: an independent test of the audit log together with the encryption of disks
- Test: `TestBacklogFromBeforeARotationDrains` (test/storage)

A node that had served an audited request had `audit-outbox.json`, which the rewrite under a new data key did not know. The file stayed under the old key, or in
plaintext after `encryption enable`, until the node's next audited request. So the node never reported the end of its conversion. The rewrite now includes the file.
