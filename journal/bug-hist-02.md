# hist-02: one tag edit keeps an epoch undrained while its key is written

- Class: HANG
- State: fixed
- Found by: an independent test of the core
- Test: `TestVersionsOfAnEditedKeyDrainWhileTheKeyIsWritten` (internal/replication)
- Cost: see [hist-03](bug-hist-03.md)

After a failover and a failback, the versions of the first epoch waited for ever newer ones. The cause and the fix are those of [hist-03](bug-hist-03.md). The same case now drains within 10 s.
