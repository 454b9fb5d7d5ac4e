# feed11-01: a tag or ACL edit of a key that has yet to drain has no notification

- Class: PROMISE
- State: fixed
- Found by: an independent test of the feed's fixes
- Test: `TestUploadHasTheEventsOfTheEditsThatItIncludes` (internal/feed/notify)
- Cost: a target can get the event of such an edit twice

After a failover the owner shared and tagged 80 keys with unshipped uploads. 120 of the 160 edits had no notification, and there was no Reconcile message.
Release 5a4f9e05 lost 40, so the other 80 were a regression of [ledger-01](bug-ledger-01.md) and [ledger-04](bug-ledger-04.md).

**Cause.** The feed joins a drained upload and its edits in one `put`, for which a target got only `ObjectCreated`.

**Fix.** Such an entry also gives the tag and ACL events if those registers have a later version than the content. All 160 edits then had one.
The case of connectors-03, in which an upload ships together with its edits before a switchover, passes too.

**Independent test.** Every ACL edit of a surviving key had its event after a drain, in strict and ordinary buckets, and uploads, copies and completions without an edit had no tag or ACL event.
