# Simulating the deployment

## Problem

A killed process keeps its unsynced writes, so tests on real processes cannot tell whether an fsync is missing. They also cut only
whole sites, and pay real seconds for every lease and election.

## Options

A deterministic simulator, with one thread and a seeded scheduler, replays any failure exactly. It would have needed Pebble,
crypto/tls and the HTTP server replaced or driven by that scheduler, which is the code that we wanted under test. `testing/synctest`
runs them unchanged on virtual time, and gives up exact replay. We chose it, and keep the logs and the history of a failed seed.

A crash is a clone of Pebble's in-memory file system, taken after the process's connections have begun to refuse writes. The old
process is then closed on the old file system, so product code needs no way to stop abruptly.

## What went wrong

Virtual time advances only when every goroutine is blocked on something inside the bubble, and a mutex does not count. Delaying
every fsync would freeze it, because Pebble syncs under mutexes, so only the log's are delayed.

| Symptom | Cause | Change |
|---|---|---|
| Several seeds in a hundred froze once replicas moved | Destroying a replica waited for the log under the mutex that orders configurations | That lock is a channel |
| One seed in 600 spun and grew to 4 GB | After a failed fsync Pebble retried its flush forever, and `Flush` and therefore `Close` never returned | A fatal error ends `Flush` |
| A node reported "log is closed" instead of the failed fsync | The checkpoint noticed the failure first | The error carries its cause |
| 3 seeds in 1,760 had no final read on one cluster | The final reads came within 3 s of a switchover and were forwarded | The client repeats such a read |

With the log's fsync removed, 5 of 9 seeds failed, but only one of them with a lost write. In the others the watermarks showed
that every disk of a shard was old, and the shard refused to serve.

At commit a5bc6c6, the 10,000 seeds from 20000 to 29999 all passed.
