# K-11-in-flight: a public upload that is in flight is served after the offer of a private one

- Class: SECURITY
- State: open
- Found by: the remainder of [K-11](bug-K-11.md)
- Test: `TestLateBodyGetsNoAccessThatALaterUploadHasRemoved` (test/keysearch, expected failure)
- Known issue: In an unversioned bucket, a public upload that is still in flight can be served briefly although the cluster has been offered a later private one.

The cluster shows private content, so the private offer restricts nothing and is not stored. The public body then arrives, and is served until the private upload is offered again.

**Options, none built.** Storing every offer adds a log write to each upload of over 8 KiB ([design](known-changes.md)).
The sender could instead mark an offer that restricts an earlier content whose transfer is running, and the receiver would store only those. That needs a field in the offer, and the access of each running shipment in the offer pipeline.
