# drain-K10: one wrong clock deletes retained copies and open uploads

- Class: LOSS
- State: fixed
- Found by: an independent test
- Test: `TestRetentionIgnoresAMinorityOfWrongClocks` (internal/tools/simulation)
- Cost: each node reads the voters' clocks every 3 s

Ages came from the shard leader's clock. They now start and end at times that a majority of the control voters bounds.
The first fix read the clocks inside `sync.Once`, which stopped the simulation's virtual time, and repeated a failed first sample only after 3 s, which delayed the first write. No rerun of the original case is recorded.
