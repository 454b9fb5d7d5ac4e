# open10-06: two checks of the benchmark had become weaker

- Class: PROMISE
- State: fixed
- Found by: a review of the changed checks
- Test: `TestFinalVersionsOfEveryKeyAreListedThroughAllNodes` (internal/tools/workload), `TestSecondFailureNeedsTwoPartlyDrainedBacklogs` (internal/tools/bench)
- Cost: the final check of `--versioned --old-objects` takes about 1.4 times as long

**Versions.** With `--versioned --old-objects`, 42d92e27 listed only one in 64 of the keys with a single write. It missed a further version or a wrong ETag in the listings of the others.
The full check had been slow because it sent every listing to the first node, 64 at a time, and to one cluster after the other.

It now lists every key again, through all nodes of both clusters at once. With at most ten old objects for each written key it lists ranges, and otherwise each key alone.
These are the seconds of the whole final check, with its reads, for about 108,000 keys on 2 x 3 nodes and six cores of a busy machine. Each is one run, without a violation. Separate machines were not measured.

| Listings | Old objects | Seconds |
|---|---|---|
| One key in 64 | 1 million | 26 |
| Each key, 32 at a time for each node | 1 million | 51 |
| Ranges | 1 million | 36 |
| Each key, 128 at a time for each node | 5 million | 39 |

**Two backlogs.** fed2a300 stopped waiting for a tenth of the new primary's backlog, which yields to the drain, so that the drain ended first. That stays, but the run asserted only that neither backlog was empty at the second failure.
It now also asserts that over a tenth of the older one and some of the other had shipped by then, and reports both. In one run on 2 x 3 nodes, 45,743 of 61,743 and 57,879 of 62,105 objects were left.
