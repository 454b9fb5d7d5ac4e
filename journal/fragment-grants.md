# Receivers grant fragments

## The problem

A builder chose ten nodes at random, sent each its fragment, and the fragments then waited for the disks' elastic share. At [full size](where-the-time-goes.md) a pack
therefore waited for its most throttled node, 71% of the packs left out a fragment, and the primary read 24.9 GB during the drain to repair them.
The throttle also came too late: the bytes had already delayed users on the network.

The question for separate machines: with spare receivers (2 x 15), do grants keep packs complete and the inflow near the network's limit, and what limits the drain then?

## The decision

A node grants a fragment before it is sent, and the write does not yield again. A builder asks as many nodes as it has fragments, and up to three more every 40 ms. The first that answer get the fragments.

## Measurements

2 x 15 machines, 7.5 million changes, 22,500 writes a second, 40 ms. Every run restarts from a copy of the same data directories, and skips the history check.

| Build | Drain (s) | Incomplete packs of 1,600 | Read for repairs |
|---|---|---|---|
| Before | 25.1, 18.7 | 793, 563 | 6.7, 4.8 GB |
| Grants | 14.2 | 8 | 0 |
