# lead4-one-short: A cluster that was shut down under load cannot always return one node short

- Class: HANG
- State: fixed
- Found by: an independent test of the unreleased fixes
- Test: `TestLoadedShardReturnsOneNodeShortAfterASimultaneousShutdown` (internal/multiraft)
- Cost: a node exits up to 3 s later if the leader of one of its shards is shutting down too. A shard whose running replicas are all handing off refuses writes for its last 3 s

All nodes of a cluster got SIGTERM at once, and two of three started. In 5 of 24 runs on real processes, between one and all six shards had no leader until the third started.
This was a regression of the fix for [fencing-11](bug-fencing-11.md), and was never released.

A node that led nothing, or had finished its requests first and handed off, exited at once. The other two waited 3 s for a successor, and meanwhile committed commands, such as those of replication.
The first node had then missed writes, and [did not count toward a bare quorum](../docs/replicas.md#the-two-fault-limit). That refusal is necessary, but the commands were not.

From cluster version 3, a node tells its shards' peers when it gets SIGTERM, and stays for its handoff timeout while a shard's leader is shutting down too. A leader that is handing off refuses commands
if every other voter is handing off or silent. All replicas therefore stop with the same commands. On real processes, 24 of 24 runs then served every shard.

A node still misses writes if it stops before the others get the signal, or if their requests outlast its own by more than 3 s, or 13 s since [fix22-02](bug-fix22-02.md).
