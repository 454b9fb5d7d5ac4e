# record-26: `compact` reported unshipped changes on an idle store

- Class: WRONG
- State: not reproduced
- Found by: a review of the project's records
- Test: none
- Cost: none

It was seen once on 2 x 40 nodes. 0883eef later fixed a cause with that symptom. The runs below used real processes on one machine, at fe9e998 and shortly after it.

| Deployment | Before each `compact` | Runs | Result |
|---|---|---|---|
| 2 x 3, segments of 2 MiB | 5 s of uploads, deletes and reads from 12 clients, 60 uploads and deletes of one key, and a wait for an empty backlog. Three rounds had a switchover, and three a killed node | 10 | Exit status 0 in 2.7 to 4.8 s |
| 2 x 5, 40 ms between the clusters | `bench s3` with 256 clients (put, copy and delete of 1 KiB), and no wait. In two rounds the standby's clock was 10 s ahead or behind | 4 | Exit status 0 in 4.4 to 13.2 s |

The recorded 58,421 requests broke no guarantee, and `verify` agreed. The original scale was not repeated.
