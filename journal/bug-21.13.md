# 21.13: One new node in a running 1.0.0 deployment converts its directory for good

- Class: LOSS
- State: fixed
- Found by: an independent test of storage and recovery
- Test: `TestFirstReleaseDirectoryIsConvertedOnlyOnceThatReleaseHasStopped` (internal/node)
- Cost: the first start on a directory of release 1.0.0 probes the peers for up to 3 s

The node converted its directory before it contacted a peer, and could then run neither release. It now refuses, with the directory unchanged, while a reachable peer
speaks the protocol of 1.0.0. The case was later rerun on real processes.
