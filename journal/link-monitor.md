# Choosing leaders by their links

**Problem.** A quorum was the only thing that a leader had to reach. So a node with some failed links kept work that it could not do, and did more harm than a dead one
([quorum-02](bug-quorum-02.md), [quorum-03](bug-quorum-03.md), [quorum-05](bug-quorum-05.md)).

**Decision.** Each node probes every member once a second, on a connection without users' data or a relay, and counts silence in rounds. From that it derives a penalty for each of its replicas,
which travels with the heartbeat's response. A leader hands over to a follower whose penalty has been lower for 3 s, or [20 s if that repeats](bug-quorum11-02.md). The coordinator uses the same links to decide who gains votes and replicas, and who is repaired.

The alternatives were reasoned about, not measured:

| Option | Why not |
|---|---|
| The control leader marks the node, as it does a slow one | A node that is cut from the control group never learns of the mark, and a mark cannot say which shards a link affects |
| A leader resigns when it ships nothing | While the other cluster is down, every leader would resign in turn. A comparison moves nothing then |
| Count only the link to the other cluster's leader | Both leaders would move, find the link to the new peer working, and move back |
| Use the silence of the replication lane | A drain saturates that lane by design |

**Cost.** Each node sends and answers one probe a second per member: 80 of each with two clusters of 40 nodes. It keeps a connection open to each member and from each. An idle deployment of 2 x 10 nodes used 15.5 s of processor time in 20 s without the probes and 15.0 s with them, in one run each on a loaded machine, so their cost was below the noise.
A restarted node counts its links as failed until the first probes have returned, and gets its leaderships that much later.

**What failed.** The first version gave the control group no penalty. A gateway that was cut from the control leader alone then lost its lease for as long as the link was down.
