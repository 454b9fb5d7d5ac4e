# guards-06: a self-copy strips a version's tags and exposes a denied version

- Class: SECURITY
- State: fixed
- Found by: an independent test of failovers
- Test: `TestReplay` (test/keysearch), for the added version; none for the policy
- Cost: cluster version 3; see [22.1](bug-22.1.md)

During a drain the copy was authorized as an upload but committed as an edit. It now adds a version. Its tags and grants reach other versions only if the bucket lets the user set them in every object. Until the upgrade ends, such a user's copy gets 503. Its case passes on real processes.
