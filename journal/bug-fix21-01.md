# fix21-01: versions written during an outage never validate by date

- Class: PROMISE
- State: fixed
- Found by: an independent test of the fix for record-19-versions
- Test: `TestVersionOfAnOutageValidatesAfterTheDrain` (test/simulation), `TestLatestDateOfAnEpochExcludesLaterEpochs` (internal/shard)
- Cost: format: up to eight more dates in a shard's state and report; an epoch that drains after more than eight later epochs with writes gets a higher bound, so some of their dates give 200

With correct clocks, cluster a stopped, b took over and wrote versions, and a returned. After the drain, `If-Modified-Since` with such a version's own date gave 200 on both clusters, for good.
If b had ever been restored, unversioned objects did the same.

No date up to an epoch's [latest date](bug-record-19-copied-shard.md) validates in a later epoch. The coordinator took that bound for the last epoch through which the cluster had shipped, which on a standby is the active one.
It thus included the dates that a had merged from b. The shard tests computed the bound in their own way, and passed.

Each drained epoch now gets the latest date that its owner had seen when it left that epoch. A shard keeps that date for several epochs, because a failback can precede the drain.
The shard tests use the coordinator's function.
