# Reusing large buffers

With 1,600 stalled clients a gateway must stay under 512 MiB (`TestStalledClientsCannotExhaustNode`). After large bodies moved
to packs it reached 787 MiB. The rows below are cumulative, each from one run on a busy 32-core machine.

| Change | Peak |
|---|---|
| Recycle the buffers of refused downloads and fragment replies; halve read-ahead to 64 MiB | 780 MiB |
| Pool send queues by size | 736 MiB |
| Replace `sync.Pool` by `freelist.List` for send queues and the gateway's buffers | 519 MiB |
| Take an upload's 1 MiB buffer after its first 64 KiB. Reads of a whole chunk in one request came at the same time | 617 MiB |
| Use the list for chunk, block and payload buffers too | 535 MiB |
| Bound the chunks being read to 16 MiB | 489 MiB; later runs 514, 573 and 609 MiB |
| Limit garbage to four times the bytes that a collection scans, or 96 MiB | 425, 432 and 444 MiB |

The first guess, garbage, was only half the cause. A `sync.Pool` has a private slot for each processor, so pools by size held 266 MB
of idle send queues. The list is shared, and holds weak pointers so that idle buffers are still collected. The cost of its mutex and
of the bound on reads to throughput was not measured.

The live heap was then 259 MB, but the collector let it double, although buffers cost it nothing to scan. The last row's cost in
CPU time was not measured either.
