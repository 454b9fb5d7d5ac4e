# fix16-02: The upload limit ignores a follower's disk, which fills

- Class: PROMISE
- State: open
- Found by: an independent test of the fix for a slow pack disk
- Test: `TestUploadLimitFollowsTheFullestReplica` (internal/tools/simulation)
- Cost: none
- Known issue: If small uploads outpace packing for long, and a follower's log disk has much less free space than the leader's, that disk fills and uploads get 507 instead of `503 SlowDown`. Give the log disks of a cluster equal free space.

On 2 x 3 nodes with pack disks of 1.5 MB/s and uploads of 5 MB/s, a follower's data disk of 400 MiB was full after 110 s. No upload was throttled, and about two thirds then got 507. Nothing was lost.

Since [overload-slow-disk](bug-overload-slow-disk.md), the limit applies only while `isLogFillingDisk` is true, and that reads the leader's log. The 507 follows the fullest voter.

The leader lacks the information for a fix. A heartbeat carries only the follower's shortage level, which is zero until the follower has no free space beyond its reserve and the refusals begin.
A fix would add to the heartbeat whether the log exceeds its free space, in a form that nodes of the previous release accept. No fix was attempted.
