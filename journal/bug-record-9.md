# record-9: two contents share a date

- Class: WRONG
- State: fixed
- Found by: an independent test of failovers
- Test: `TestOverwriteWithinOneSecondNeverValidatesOtherContent`, `TestDateOfOtherContentNeverValidates` (internal/shard)
- Cost: applies to dates issued from cluster version 3; an object that was overwritten within a second is dated up to 1 s ahead, and its date gives 200

`ShareDate` gave overwrites within one second the date of the content before them, which then validated all of them.

Marking only the later contents would not do: the standby may still hold the first one, and would validate it by the date of the second.
So the first content keeps its second. The overwrites get the next one with `Date.IsShared`, which never validates. A hot key's lead stays at one second.

The property test has lost its exemption for writes within a second. It then found that an upload could repeat the date of a version that a drain had
just covered, so such a write now looks at every version. The chaos and simulation workloads now send `If-Modified-Since`, and the
checker refuses every 304 for a date of other content. Nothing records which dates of earlier cluster versions were shared.
