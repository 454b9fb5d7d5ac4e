# clients-01: a reload of HAProxy sends reads to the standby

- Class: WRONG
- State: fixed
- Found by: an independent test
- Test: `TestNewProxySendsNothingToTheStandby` (internal/deploy)
- Cost: the HAProxy files must be generated again

A new HAProxy process counted the standby's nodes as up until their first check. It now sends them nothing, and relays no read that was answered without a lease. No rerun of the original case is recorded.
