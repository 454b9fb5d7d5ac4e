# fencing-07: ListParts on the old primary goes backwards

- Class: WRONG
- State: fixed
- Found by: an independent test of failovers
- Test: `TestForwardedListPartsShowsOnlyShippedParts` (test/simulation)
- Cost: while the old primary forwards, ListParts on it waits for the link, and gets 503 after 5 s like any forwarded read

`handleReadUpload` replied at once, so a forwarded listing showed parts that the old primary lacked once it stopped forwarding. A listing now waits until the upload
and its parts have shipped, or for an ended upload its object. The reads of a forwarded part or completion do not wait.
