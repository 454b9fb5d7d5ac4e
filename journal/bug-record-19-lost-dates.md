# record-19-lost-dates: a lost date validates other bytes beyond 15 minutes of clock offset

- Class: WRONG
- State: fixed while two sites have correct clocks; otherwise a remainder outside the fault model
- Found by: a review of the fix for record-19
- Test: `TestDateOfAWrittenOffUploadValidatesNoLaterContent`, `TestSurvivorWithAWrongClockDatesNeitherItsEpochNorAWrite`, `TestDatesRecoverFromWrongClocksWithoutAReference` (test/simulation)
- Known issue: If two sites have wrong clocks, or one has and no running node has compared it with the other two, dates can be 15 minutes or more apart. A date can then give 304 or 206 for other bytes of its key. Validate by ETag.

The dates of [deleted objects](bug-record-19-collected.md), [copied shards](bug-record-19-copied-shard.md), [most versions](bug-record-19-versions.md) and [deleted buckets](bug-record-19-bucket.md) are fixed. Two cases remained.

**The same second as a lost date.** After a write-off, take an upload with the date D. In one execution the lost cluster never gave D. In another its clock
was ahead, and it gave D for other bytes. The survivor's state and the request are equal in both. So a rule that is safe at any offset can never again validate a date
that the survivor issues. That would end validation by date under correct clocks too, so it was not adopted. The same holds for a forced failover.

**A slow clock repeats the date of older content, whose reader does not know that.** The newer content is safe, but the older one still validates:

- If the previous date is too far ahead, an upload gets its clock's time. Until it ships, the peer may hold older content of that second. If it is a version that is deleted before it ships,
  or before the peer is rebuilt or restored, the peer never learns its date.
- If a new primary's clock is over 16 minutes behind the one that recorded the failover, it can repeat the date of an old epoch's version, which a delete then uncovers.
  No bound on an epoch's earliest date is final before that epoch ends.

Two fixes were tried, and each made the test of the peer pass:

| Attempt | Why it failed |
|---|---|
| The peer confirms every date with its issuer | No date validates during an outage or a drain, with correct clocks too. That breaks the promise that an unchanged object's date validates across failovers, and its test |
| One second of each minute is reserved for uploads with a conflict | With correct clocks a hot key's date was 1.84 s ahead, and three tests of dates failed. After a fast clock, a key's overwrites within a minute all get one date. Stored objects already have the reserved seconds |

A date without a bound on its lead would stop lifecycle rules and erasure after one wrong clock.

**Fix.** Both cases need two dates of one instant that are 15 minutes apart. [One clock](deployment-clock.md) now dates every write and epoch, so they arise only where no node can tell which clock is right.
