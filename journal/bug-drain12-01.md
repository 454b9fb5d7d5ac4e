# drain12-01: a drain into a nearly full primary makes writes hang and get 500

- Class: HANG
- State: open
- Found by: an independent test of the faster drain. 5a4f9e05 has it too
- Test: none yet

Each node of the new primary has 60 MiB free of about 200, for its log and packs together. A backlog of 107,000 objects and 216 MB drains in, while 16 clients write.
Within 8 s both directions of replication stop. The clients get about 600 answers in 27 s instead of 12,000, and 20 to 64 of those are 500, deletes included. In one run 41 MB were free, no request got 507, and `status` named no full log.

It showed in 3 of 3 runs of 2854ae17 and 2 of 2 of the release, each on four cores that another deployment shared. One run with 150 MiB free had no 500. In the one run that added space, everything resumed and nothing was lost.

**The cause is not known,** and no fix was attempted. The drain stopped after 4,500 to 15,000 objects, against 18,000 and 23,000 on the release. So the [packs that are built beside the corrections](drain-at-scale.md) may take the last space before the deletes ship.
