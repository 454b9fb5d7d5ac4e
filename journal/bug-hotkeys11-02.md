# hotkeys11-02: grants on a version that had yet to drain escaped the limit of key edits

- Class: PROMISE
- State: fixed
- Found by: an independent test of the fix of [hist-08](bug-hist-08.md)
- Test: `TestKeyWithTooManyEditsRefusesAGrantOnAnUndrainedVersion` (internal/shard)
- Cost: at 256 key edits such a grant gets `503 SlowDown`, as the manual already said

During an outage, the owner granted access by the ID of an unshipped version and made the key private without an ID, 1,500 times. All requests succeeded and left 1,504 backlog entries.

**Cause.** Such a grant ends a run of key edits, but `checkKeyEditCount` admitted every write to a version that is not visible.

**Fix.** It also checks an edit of a version that may yet arrive.

**Independent test.** Grants were refused after 256, while revocations, a tag edit, an upload and a removal still succeeded.
