# fix4-03: the advice for `HistoriesDiffer` can make an operator wipe the intact nodes

- Class: PROMISE
- State: fixed
- Found by: an independent test of the fix for ops-07
- Test: `TestStatusTellsTheFirstHistoryFromTheSecond` (test/simulation)
- Cost: none

The problem listed two sets of nodes in the order of their random IDs, and advised starting "those nodes" on empty disks. The intact set is the one that serves nothing, so it looks like the broken one.

The control state now records when its history began. The problem gives each history's nodes, start time, epoch and number of buckets, the earliest first, and includes nodes that only one history has as members.
It gives no verdict, because a stray disk of an earlier installation has the earliest history too. The advice is to move directories aside, which can be undone.

On real processes, the object was readable after a wrong choice, its reversal and the right one.
