# storage-K05: A bad first page costs a whole segment

- Class: LOSS
- State: fixed
- Found by: an independent test of storage and recovery
- Test: `TestUnreadablePageCostsOnlyItsRecords` (internal/storage/segmentlog)
- Cost: one more scan of such a segment

With the first 4 KiB of a segment zeroed on two nodes, 60 of 60 objects with intact records answered 503. The salt was derived only from the first record, which shares that page.

It is now derived from any two consecutive records. A body whose header is lost can imitate records, so the search gives up if it finds two salts.
The first attempt used only the empty record that ends an idle segment. It failed the case, because the segment of a killed node has none.

On real processes all 60 objects are readable, and status has no problem.
