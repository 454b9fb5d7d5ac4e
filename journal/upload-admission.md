# Refusing uploads on slow disks

On an overloaded machine, three default clients failed with `SlowDown` on a part. The first guess was a regression from packs.
In virtual time, 10 connections each sent three bodies of 8 MiB, and retried after 1 s:

| Build | Rate of the disks | Refusals |
|---|---|---|
| 1.0.0 | 25, 12 and 5.8 MiB/s | 1, 27 and 123 |
| With packs | 7.5 and 3.7 MiB/s | 85 and 257 |

So both refused a single client, whose ten parts alone exceed a queue of 2 s. Such a client sends no more until it gets a reply, so a
refusal protects nothing. A node now applies the limit of 2 s only once 32 uploads are queued.
