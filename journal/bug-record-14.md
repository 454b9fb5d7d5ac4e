# record-14: recovery from a full shared disk was never checked

- Class: HANG
- State: not reproduced
- Found by: a review of the project's records
- Test: none
- Cost: none

The status of both clusters once became unknown on a disk that 40 nodes shared and had filled.

All seven processes of a 2 x 3 deployment at fe9e998 shared a tmpfs of 1 GiB. Uploads of 20 and 60 KB filled it until all got 507. Another program then took all remaining space for 25 s under load, three times;
once the deployment was restarted afterwards. No node stopped, `status` knew every shard each time, and 96 of 96 sampled reads succeeded. After most objects were deleted, an upload of 600 KB succeeded at once and the backlog drained in 2.3 s.
The 41,716 recorded requests broke no guarantee, and `verify` agreed. One delete got status 500. Objects of 100 bytes were not used to fill the disk.

With only the nodes of `a` on the full disk, they stopped as the manual says: see [record-14-stop](bug-record-14-stop.md).
