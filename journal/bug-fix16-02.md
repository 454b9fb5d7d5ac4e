# fix16-02: The upload limit ignores a follower's disk, which fills

- Class: PROMISE
- State: fixed
- Found by: an independent test of the fix for a slow pack disk
- Test: `TestUploadLimitFollowsTheFullestReplica` (test/simulation)
- Cost: one byte in the heartbeat responses of a node whose log exceeds its free space. Its shards then pack young bodies too

On 2 x 3 nodes with pack disks of 1.5 MB/s and uploads of 5 MB/s, a follower's data disk of 400 MiB was full after 110 s. No upload was throttled, and about two thirds then got 507. Nothing was lost.

Since [overload-slow-disk](bug-overload-slow-disk.md), the limit applies only while the log exceeds its free space, and the leader looked only at its own. The 507 follows the fullest voter.

A follower now reports that condition in its heartbeat responses, in a bit above the eight that release 1.1.0 reads of the shortage. The leader acts on that of any live voter.
In the same run, uploads slowed from about 75 s on, the logs levelled off at 320 MiB, and no upload got 507 in 200 s.

That run had little margin: see [fix16-02-late](bug-fix16-02-late.md).
