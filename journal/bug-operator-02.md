# operator-02: One start with a wrong `data_directory` deletes the packs of both clusters

- Class: LOSS
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestEmptyDataDirectoriesDoNotAttachUsedPackDisks` (test/simulation)
- Cost: empty marker files in the data directory. A node with a new data directory attaches its used pack disks only once the control group has answered

Empty data directories formed a second deployment with the same `deployment_id`. It attached the pack disks, issued the same pack numbers and deleted the old fragments: 60 of 60 objects were lost.

A disk with fragments is now attached only if the data directory has used it, the control group lists its ID, or an operator runs `disk add`. Disks of earlier releases are listed, so their stamps need no change.

On real processes, 24 of 24 fragment files remain, and all 60 objects are intact on both clusters.
