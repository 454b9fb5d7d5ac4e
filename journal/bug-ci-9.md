# ci-9: two seeds do not always reach a planted defect

- Class: PROMISE
- State: fixed
- Found by: repeated runs of the planted defects
- Test: `TestSimulationCatchesGrantThatReachesNoncurrentVersions` (test/defects)
- Cost: the check of one defect runs more seeds if its first two miss

The simulation missed the defect "a grant reaches the noncurrent versions that drain in" in 3 of 16 runs. A seed fixes the workload but not the schedule, and in one run of 20 seeds only one reached the defect.

The check of that defect now continues with further seeds until one reports the expected violation, as the check of a missing fsync does. It no longer requires the two default seeds to suffice, so it is weaker.
For this defect, a fixed history of the key search fails in every run of the default tests.
