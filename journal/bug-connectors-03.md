# connectors-03: after a switchover, a lagging target never gets the tag and ACL events of new uploads

- Class: PROMISE
- State: fixed
- Found by: an independent test of 5a4f9e05
- Test: `TestUploadHasTheEventsOfTheEditsThatItIncludes` (internal/feed/notify)
- Cost: that of [feed11-01](bug-feed11-01.md)

**Cause.** The standby merged an upload together with its later edits, so its feed had one entry, which gave only the upload's event.

**Fix.** That of [feed11-01](bug-feed11-01.md). The original case passes on real processes.
