# Refusing uploads on slow disks

On an overloaded machine, three default clients failed with `SlowDown` on a part. The first guess was a regression from packs.
In virtual time, 10 connections each sent three bodies of 8 MiB, and retried after 1 s:

| Build | Rate of the disks | Refusals |
|---|---|---|
| 1.0.0 | 25, 12 and 5.8 MiB/s | 1, 27 and 123 |
| With packs | 7.5 and 3.7 MiB/s | 85 and 257 |

So both refused a single client, whose ten parts alone exceed a queue of 2 s. Such a client sends no more until it gets a reply, so a
refusal protects nothing. A node now applies the limit of 2 s only once 32 uploads are queued.

## Refusing early

Under overload, photos waited 3 s at their shard's leader, whether they were then accepted or refused. A short fixed limit would also refuse during an election, and refuse
clients that wait for their replies. So the limit has two states. A shard tolerates a queue until it has lasted 4 s, with 32 uploads of which the first has waited 1 s.
It then refuses all but ten of them, and keeps the queue at one window until it has refused nothing for 3 s. A model that completes 100 uploads a second still does so when it is
offered 120 or 300, each within 400 ms.

| 2 x 5 separate machines with one weak node, one run each | Writes/s | Write p99 below 1 MB | Refused | Memory |
|---|---|---|---|---|
| Before, on other machines | 3,200 | 2.5 s | 1.5% | 734 MB |
| Two states | 4,000 | 836 ms | 1.9% | 876 MB |

That run used 2.5 s and 10 s, and left the queued uploads to their timeout, so its p99.9 was still 3.1 s. With those values a weak leader also refused 345 requests at 2,500 writes a second,
probably because the preload had switched its state. The 4 s let the detection of slow nodes act first. The final values were not run under overload on separate machines.

The window in front of the log equals the offered rate times 150 ms, so any longer round trip limits its throughput. Letting its estimate fall over 2 s, instead of 16 uploads, was removed:
after a delay of 250 ms for 1 s, the longest upload took 750 ms instead of 833, and on slow disks the mean rose from 2.1 to 2.9 s.
