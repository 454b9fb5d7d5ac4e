# features-01: the manual promised a consumer of the feed every date

- Class: PROMISE
- State: fixed
- Found by: an independent comparison of a mirror from the feed with the inventory, after two failovers under load
- Test: `TestMovedDateIsReportedOnlyWithAnEdit` (internal/feed)

An upload was unshipped on `a`, and a header edit on `b` gave the older content a later date. After both drains the object had a date 50 s after that of its last event.
Its ETag, tags, grants and register versions matched. One key showed it in three complete runs.

A drain moves an object's date past that of other content of its key. `DescribeEdit` deliberately emits no entry if only the date changes, but the manual said that a consumer ends with the primary's state.

**Fix.** The manual states the exception. The product is unchanged: such an event would name no register, and a consumer's earlier date only makes a conditional read return the body.
