// Package shard is the replicated state machine of one shard: its records, and the commands that write,
// merge, ship and collect them. It does no network I/O and reads no clock.
//
// Each command is defined beside its apply method, and command.go lists them. The read methods of Shard
// return applied state; a caller that needs a linearizable read waits for the group's read index first.
package shard
