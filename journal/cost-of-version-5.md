# What the fixes of cluster version 5 cost a failback

`bench failback --nodes 3 --backlog 600000 --rate 3000 --link-delay 40ms`, with and without `--versioned`, on an otherwise idle machine of 32 cores. The commits alternated.

| | 5a4f9e05 | 0601cfcf |
|---|---|---|
| Drain, s | 3.8, 3.9, 3.6 | 3.6, 3.8, 3.7 |
| Write p99 during it, ms | 41, 25, 33 | 39, 35, 30 |
| Versioned drain, s | 7.4, 7.3, 6.3 | 7.2, 7.8, 7.5 |
| Write p99 during it, ms | 83, 73, 52 | 67, 85, 64 |

No run had a violation or a failed request, and none passed the latency gates. The ranges overlap, so three runs show no cost; the versioned median is 3% higher.

An earlier series, against 8611953f, did not record the drain times. Its write p99 was 34, 22, 25 ms against 30, 22, 34, and with versions 73, 48, 58 against 64, 69, 68.
The default benchmark of 2 x 20 nodes was not run, so the cost of the link probes at that size is unknown.
