# lead5-03: the control leader reported lost entries after a graceful restart

- Class: LOSS
- State: not reproduced
- Found by: an independent check of the clients' record
- Test: none
- Cost: none

Two runs on 2 x 20 nodes each logged "a follower lost acknowledged entries" once for the control group. Both had graceful restarts, and the checker found no lost write in either. The nodes' full logs were not kept.

A build that logged every such probe with the leader's match index ran on 2 x 3 and 2 x 6 real processes, under uploads and bucket changes. In 309 graceful restarts of single nodes, clusters and the whole deployment, no probe showed a loss, and all keys were correct.

So it is undecided whether entries were lost or a probe was late. By reading, a probe and an acknowledgement share one connection, and can change order only if it is dialed again. The leader's reaction is safe in both cases: it starts a new term and forgets the follower's acknowledgements.
