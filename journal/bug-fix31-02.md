# fix31-02: an urgent body ships slowly while small uploads overload the link

- Class: HANG
- State: fixed
- Found by: an independent test of the fix for fix29-01
- Test: `TestUrgentBodyShipsWhileSmallUploadsOverloadTheLink` (internal/replication), `TestLinkSharesBytesWhateverTheMessageSizes` (internal/scheduler)
- Cost: on a full link, a delete in a batch with small bodies shares the link with large bodies instead of preceding them

While small uploads exceeded the link's rate, 1 MiB with a permission edit needed 269 s at 250 KB/s. Without overload it needs 8 s.

**Cause.** Since [fix29-01](bug-fix29-01.md), offers preceded urgent bodies, which got one turn in nine. But offers also carry the bodies of small objects, up to 192 KiB a turn.

**Fix.** `scheduler.Link` gives priority only to offers without a body. Offers with small bodies, urgent bodies and other bodies share the rest by bytes, 4:4:1.
The priority keeps its floor of one piece after eight messages, because deletes alone can fill a slow link. The test of fix29-01 is unchanged.
