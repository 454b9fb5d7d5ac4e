# Ties between concurrent elections

## Problem

`TestFailoverFencesAnIsolatedPrimary` isolates the primary together with the control leader, and requires a failover within 5 s
of virtual time. It failed in 14 of 210 runs, with up to 6.1 s. The lease wait takes 2.75 s and an election up to 1.9 s, so there
is no time for a second election.

PreVote does not prevent a split vote. Two replicas with equal logs that time out within one round trip grant each other's
pre-votes and then vote for themselves. With a bare quorum left, neither wins. Nodes that start together tick in phase, which
makes this likely in virtual time; between sites, the round trip does the same.

## Options

| Option | Result |
|---|---|
| Start each node's ticker at a random phase | Not built. It hides the ties of the test and leaves those of a long round trip. |
| Let a candidate campaign again after a few ticks | Not built. No election would end on a link slower than that timeout. |
| The lower node ID wins a tie between pre-candidates (kept) | 0 of 210 runs fail. |

`TestConcurrentCampaignsDoNotSplitTheVote` forces 30 elections with a round trip of 40 ms. It failed 10 of 10 runs without the rule
and passed 40 of 40 with it.

The first draft only dropped the higher node's request. That would have lost a whole timeout when the higher node had just ignored
the lower one's request because it still expected its leader. The lower node therefore repeats its request.
