# The drain at full scale: its start, its bulk and its tail

## Questions for separate machines

One machine shows neither the network's limit nor noisy neighbors.

1. On the slice, what does the drain wait for in its first seconds and in its bulk? How fast is it with every limit for users lifted, and how fast can it be within the gates?
2. What does each change gain there, and do the changes made for one machine harm separate machines?
3. Is the drain of real sizes on a capped link no slower?
4. At full scale, do replicas that are not neighbors shorten the last tenth?
5. With spare receivers, which a slice lacks, what limits the bulk and the tail? 2 x 15 machines are the fewest that have them.
6. Does a limit on the slowdown of single leaders remove the tail that the control loop adds, and what does it cost users? That needs 2 x 15 machines too.
7. Does that limit matter among 40 leaders? Two checked runs at full scale, with and without it.
