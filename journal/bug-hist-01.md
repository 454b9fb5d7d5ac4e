# hist-01: one tag edit stalls the drain of a key with many versions

- Class: HANG
- State: fixed
- Found by: an independent test of the core
- Test: `TestVersionsOfAnEditedKeyDrainWhileTheKeyIsWritten` (internal/replication), for the cause
- Cost: see [hist-03](bug-hist-03.md)

After 350 s, 22 of 1,000 versions had drained, because the newest 32 merged one at a time while all others repeated their offers. The cause and the fix are those of [hist-03](bug-hist-03.md). The same case now drains in 15 s, like its control.
