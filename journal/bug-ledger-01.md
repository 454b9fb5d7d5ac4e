# ledger-01: the feed of a strict bucket reports a private, replaced version as public

- Class: WRONG
- State: fixed
- Found by: an independent test's check of random histories
- Test: `TestFeedOfAStrictBucketReportsNoProvisionalState`, `TestFeedOfAStrictBucketReportsARevocationDuringTheOutage` (test/simulation)
- Cost: the event of such an edit, and of a drained upload that it reaches, comes within a second of the drain's end instead of at once. Until then the shard stores one row per such record, and reads one more row per event

Version 1 ships, version 2 does not, and after the failover the owner shares and tags the key. The feed reported version 1 as public and tagged, although every read got 503 and the drain took that state back.
An unversioned bucket had the same fault: its event joined the replaced content with the new grant.

**Cause.** The shard stores such an edit on the content that it has, and relies on the bucket showing it to nobody. The feed logged every stored state.

**Fix.** The gateway marks the edit, and the shard's feed then withholds each state that joins content of an earlier epoch with such an edit. It keeps a row per record, and appends the record's state once the drain has ended.
`drained` follows those events. Uploads, deletes and the removal of grants hold whatever drains in, so they are reported at once. Notifications read the same entries.

| Rejected without building it | Why |
|---|---|
| Answer 503 while the key is unsettled | It stops the events of every other key of the shard, and the wrong entry is still delivered later |
| Report the record without its derived edits | It misses unversioned buckets, where the edit is in the row itself |
| Withhold revocations too | A consumer would keep publishing the object for the whole outage |

An outage that has begun under cluster version 4 keeps the entries that it has logged.

**Independent test.** A history of 55,745 requests over 15 epochs had no wrong event, but the fix caused [feed11-01](bug-feed11-01.md) and [feed11-02](bug-feed11-02.md), which are fixed.
