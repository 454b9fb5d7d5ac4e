# record-8: one write was refused 100 times at full scale, with no node down

- Class: HANG
- State: not reproduced
- Found by: a review of the project's records
- Test: none
- Cost: none

It was seen once on 2 x 40 machines with 16,384 clients, while slow-node marks flapped and snapshots were installed.

On 2 x 5 real processes, at fe9e998 and shortly after it, with the link cut, `bench s3` uploaded objects of 1 KiB, while another client counted the attempts of each of its writes.

| Clients | Runs | Slowed node | Writes/s | Failed |
|---|---|---|---|---|
| 512 | 3 of 60 MiB | None, `cpu`, `network` | 10,400 to 13,300 | 0 |
| 2,048, segments of 2 MiB | 3 of 200 MiB | `disk`, `network`, `cpu` | 29,200 to 35,400 | 0 |

All 768 counted writes succeeded at the first attempt. The set of slow nodes changed at most once in a run, no log mentioned a snapshot, and `verify` agreed.
Each run lasted under 20 s and no network interface was saturated, so this says little about the original scale.
