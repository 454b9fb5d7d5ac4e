# One diagnosis

**Problem.** The console, `status` and the alert rules each judged raw figures by themselves. With the link cut, the standby's console said that no
node accepts writes, and the witness's was green. A drain of 6 x 20 MB and 200 small objects showed 94% with all bytes left, at 0 B/s.

**Decision.** Each fact is measured where it happens, and the diagnosis is a pure function of one round of reports.

| Fact | Source | Rejected |
|---|---|---|
| The link is down | Each shard leader's time since the peer's last reply | The observer's own reachability differs by site. The heartbeat's failure takes up to 15 s |
| A cluster is down | The control group's list of silent shards | "No node answers me" is also true of a cut link |
| Rates | The shard leader, over 10 s, with the chunks of unfinished transfers | Two samples at the observer see nothing until a large object ends |
| The total of a drain | The backlog's peak, replicated by the control group | A tab's own peak resets on reload. A count in the shard would change the effect of old log entries |
| Alerts | The five control voters export the problems, and the rules are generated | Every node exporting costs N² requests per scrape. The control leader alone is absent when it matters most |

**Time left.** It was the larger of the estimates from objects and from bytes. With a few large objects in parallel, none ends for a long time, so the
first has no value. An object now weighs 4 KiB plus its size. In the drain above, capped at 2 MB/s, the estimate at 25% was 40.8 s, and the rest took 46.5 s.

**What failed.** Just after a failover, the 10 s window still held the old epoch's last writes, so the net shrinkage was tiny: one sample said 131 s with about
25 s left. An ended epoch now uses the shipping rate.

A replica first counted as complete once it could vote. The test of a wiped node then found no degraded shard with 55.6 of 60 MB written, because
a replica may vote as soon as its entries are in memory. It now counts once they are applied and synced.
