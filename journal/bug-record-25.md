# record-25: a fresh deployment never reported all shards of b

- Class: HANG
- State: not reproduced
- Found by: a review of the project's records
- Test: none
- Cost: none

It was seen once, and a defect with that symptom was fixed later.

At fe9e998, 16 new deployments of real processes were started, eight of 2 x 3 and eight of 2 x 5 nodes. Eight of them were started again with empty data directories, and `b` was killed and restarted twice as soon as `dev up` returned.
In all 24 starts, `status` showed every node reachable and no unknown, degraded or recovering shard within 0.6 s of the last command. The kills were not aimed at the first election, and the nodes started together on one machine.
