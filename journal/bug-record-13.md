# record-13: erasure and `compact` waited forever on a killed node

- Class: HANG
- State: not reproduced
- Found by: a review of the project's records
- Test: none
- Cost: none

It was seen twice, and ecc5909 fixed an inferred cause.

On 2 x 3 real processes at fe9e998, with segments of 2 MiB and three clients, a random node was killed and restarted twice, 0.1 to 2 s after `compact` had started. A second `compact` followed.
In 12 of 12 rounds the second one exited with 0, in 4.4 to 6.9 s. The 15,521 recorded requests broke no guarantee, and `verify` agreed.

The 24 kills were not aimed at the replacement of Pebble's manifest, and erasure ran only through `compact`, not at its deadline.
