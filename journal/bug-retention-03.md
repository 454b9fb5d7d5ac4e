# retention-03: a self-copy puts stale bytes above an unshipped upload

- Class: LOSS
- State: fixed
- Found by: an independent test of failovers
- Test: `TestReplay` (test/keysearch), for the copy's position; none for the race
- Cost: cluster version 3; see [22.1](bug-22.1.md)

One read decided whether the source might be stale, and a second read was copied. The write now names the source that it copied, sorts directly above it, and is refused by the shard if another upload has become current. Its case passes on real processes.
