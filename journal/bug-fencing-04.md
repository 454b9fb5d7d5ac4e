# fencing-04: a node with a full disk accepted writes under a removed ACL

- Class: SECURITY
- State: fixed
- Found by: an independent test of fencing
- Test: `TestPermissionChangeFencesNodesThatLackIt` (internal/control/coordinator)
- Cost: a change of a bucket's permissions takes 2.75 s while any node does not answer, and a node that lags behind one holds requests for up to 2 s and then answers 503

Anonymous deletes succeeded for 14 s after PutBucketAcl had returned. The leader gave up its broadcast after 1 s, and the node kept its lease although it could not store the change.

From cluster version 3 a change of permissions raises `RevocationRevision`, as the removal of a key does, so no lease is extended without it. The leader answers once every node
has the change or those leases have expired. A node whose renewal announces a revocation serves no request until it has adopted it.

Its case passes on real processes.
