# console: the console misstates what is unshipped

- Class: PROMISE
- State: fixed
- Found by: a review of the console
- Test: `TestDiagnosis` (internal/admin), `TestResumedTransferDoesNotRaiseTheRate` (internal/replication), `TestLookupShowsTheSupersededChangeOfAnOlderVersion` (test/simulation), `TestDrainShowsItsProblemsAndWhatItSuperseded` (test/monitoring)
- Cost: an open report reads every shard every 2 s until its epoch has drained

| Symptom | Cause | Fix |
|---|---|---|
| With the standby down, the problem omitted what exists only on the primary | It described one direction | It describes both |
| After a restart in mid-transfer, the time left was too short | Chunks that the peer already had counted as just shipped | They are added to the earlier samples too |
| The lookup hid a superseded change in a versioned bucket | It kept one version | It lists every version |
| An open drain report went stale | It loaded once | It reloads until the epoch has drained |
| "Shipped objects" under the heading of a drain counted the whole epoch | The shards keep one count for each epoch | The label says so |
| Nothing said when a failed disk's data had been rebuilt | | The problem says it |
