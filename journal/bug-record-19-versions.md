# record-19-versions: two versions of a key get the same date beyond 15 minutes of clock offset

- Class: WRONG
- State: fixed
- Found by: a review of the fix for record-19
- Test: `TestDateOfAVersionFromTheOtherSideOfAFailoverNeverValidates`, `TestUncoveredVersionDoesNotValidateADateThatASlowClockRepeated`, `TestIssuerValidatesNoOtherVersionAtLargeClockOffsets` (internal/shard)
- Cost: until an unplanned failover has drained, the standby gives 200 for the new primary's dates of current versions; after a fast clock and such a failover, no current version validates by a date between the failover and the fast clock's latest date; format: a range of dates in the rows of [record-19-collected](bug-record-19-collected.md)

A read of the current version gave 304 for the date of another version in two ways.

**Across a failover.** The old primary dated a version an hour ahead, and the new one gave that date to another version. No merge compares them, and the validator excluded only 32 minutes after the failover.
It now excludes every date up to the old epoch's [latest date](bug-record-19-copied-shard.md), and the old epoch's dates after its end.

**After a correction.** A version above one with a far date gets the clock's time, which an older version may have too. Deleting the newer versions made that one current.
The shard now keeps the range of such dates under a hash of the key, and a current version in that range reads as having a shared date.

At an offset of one hour, the issuing cluster gave a wrong 304 in 40 of 600 random histories of a versioned key before the fix, and in none of 2,000 after it.
On real processes each way gave 304 to six of six reads, and now gives 200. [record-19-lost-dates](bug-record-19-lost-dates.md) has what remains.
