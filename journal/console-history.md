# The console's history

**Problem.** The charts held only what a tab had polled, so after a drain nobody could see whether users had suffered. They also showed no error while 78 of 84 reads of unshipped videos got 404, because a 404 is no 5xx.

| Option | Result |
|---|---|
| The control voters poll `status` and keep it | Not built. Seven nodes would ask all 80 every 2 s, and each report confirms every shard's leadership with a quorum, whether or not anybody looks |
| Samples in the control group's log | Not built. It adds a write every 2 s to the group that leases depend on |
| Each node keeps its own counters' increases in memory | Chosen. It sends nothing until a console asks |

A sample carries its age, not a time, so clusters whose clocks are 30 s apart line up. Points are counted back from each node's newest sample: rounding each sample's time separately would put two into one point whenever a timer runs near a boundary.

**Cost of the choice.** A node loses its samples when it restarts, so the old primary's traffic before a crash becomes a gap. A point needs samples from most nodes of a cluster, and lacks the requests of the others.
While the link is down, only a minute of the other cluster's history is fetched, because the relay carries leases too. The transfer of a full hour from 80 nodes has not been timed.

A node cannot know that an answer is stale, only that its key is unsettled. So the chart counts possibly stale answers, and the 404s among them apart.
