# clients-01: a reload of HAProxy sent reads to the standby

- Class: WRONG
- State: fixed
- Found by: an independent test of the clients
- Test: `TestNewProxySendsNothingToTheStandby` (internal/deploy)
- Cost: requests wait for the first health check after a reload, and HAProxy logs every server as down when it starts

Each reload gave 404s, replaced bytes and revoked objects, because a new HAProxy process counts every server as up.

The Lua file now marks every node down at the start. A node that has just lost its lease is also up until its checks fail, so it refuses HAProxy's reads ([apps-03](bug-apps-03.md)).

Its case passes: 1,146 reads returned the latest write.
