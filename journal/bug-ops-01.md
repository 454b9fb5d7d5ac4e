# ops-01: after a forced failover, unversioned buckets keep every deleted object

- Class: SECURITY
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestForcedFailoverRetainsDeletedObjectsOnlyOfVersionedBuckets` (test/simulation)
- Cost: until the other cluster has drained or is written off, deletes and overwrites on a forced cluster free no space

The fix of [22.4](bug-22.4.md) retains what a forced cluster replaces, because a skipped epoch may have enabled versioning. Nothing released those copies, so for seven days after the drain
`compact` exited with 0 while `restore` returned deleted objects of a bucket that had never been versioned.

The drain reveals each bucket's setting. The shard's leader now deletes those copies of unversioned buckets before it starts their retention period, also during `compact`.
They cannot go earlier without losing versions that the owner had asked for. If the other cluster is written off, the setting stays unknown and they are kept for the retention period.
