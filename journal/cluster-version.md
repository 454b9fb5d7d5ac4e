# Cluster version and command validation

**Problem.** One command of an unknown kind stopped all three replicas of a shard, again after each restart.

Skipping such a command at apply is unsafe, because a replica of a later release would apply it. So the leader decodes and checks every
proposal, in the one function that all proposers pass. That costs about 1 µs and two allocations for a write.

A list of checks made by reading the code was incomplete. A test that fills every command kind with random values, and applies whatever
validates, found a row key that panicked the prefix sweep.

Control commands need less: they run on a copy, so a panic is turned into a refusal, alike on every replica.

The version rises automatically. A manual `finalize` step would give an explicit trial period, but a forgotten one leaves new formats off
for good. Upgrading the witness last gives the same trial period.

Extensible tuples leave missing fields untouched, and the apply loop reuses its decoded commands. Resetting each new field by name is easy
to forget, so the decoder now resets the whole command.
