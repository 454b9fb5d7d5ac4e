# admin2-02: `failover --force` promotes empty nodes that have learned the control state

- Class: WRONG
- State: fixed
- Found by: an independent test of the fix for forced-empty
- Test: `TestClusterThatHasLostEveryLogCannotBeForced` (test/simulation)
- Cost: up to 1 s more if the witness is silent. While the witness runs, a survivor on a backup does not serve the shards that have changed since, and is refused if all have

With every node of `b` wiped and the witness running, the command succeeded, and `b` answered 404 for 16 of 16 shipped objects. If `b` had run beside `a` and restarted, the command succeeded although no shard could serve.

The check of [forced-empty](bug-forced-empty.md) looked only at the revision of the control state, which an empty node learns from any peer. Without a control quorum the empty replicas elected leaders, and those counted as serving shards.

The command now also reads the watermarks of a running witness, and the new control group starts with them. It refuses unless the log of some shard reaches its watermarks and, once the deployment has served, has a committed entry.

On real processes the command refuses in both cases, and `shard restore` later needs no `--write-off`.
