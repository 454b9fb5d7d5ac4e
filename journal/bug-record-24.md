# record-24: a quarter of the requests timed out for 18 s after a power loss

- Class: HANG
- State: not reproduced
- Found by: a review of the project's records
- Test: none
- Cost: none

It was seen once on separate machines, and repeated backfills were the suspected cause.

On 2 x 4 real processes at fe9e998, 12 clients saturated a link of 1 MB/s and 40 ms, with a backlog of 134 to 798 objects. Every node of the primary was killed and restarted five times.
The first write succeeded 0.9 to 1.0 s after the kill. Of about 2,750 requests in each following 20 s, 7 to 10 ended without an answer, all within 0.4 s of the kill, and none reached the timeout of 5 s.
The 21,186 recorded requests broke no guarantee, and `verify` agreed.

SIGKILL keeps the page cache, so these runs had neither the lost unsynced writes nor the cold reads of a power loss.
