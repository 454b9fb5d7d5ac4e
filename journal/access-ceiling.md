# While a body is missing, access can only shrink

**Problem.** A cluster keeps showing a version that the peer has replaced until the replacement's body arrives, which can take a whole outage. Two bugs made that version more accessible meanwhile.
An edit by version ID reached it ([client5-04](bug-client5-04.md)), and a later offer replaced the pending offer that had denied it ([fix34-02](bug-fix34-02.md)).

| Option | Result |
|---|---|
| Hold such edits back as pending offers (c2f270d3) | An edit can also be a revocation, and the pending offer was its only copy. Four regressions; reverted |
| Merge records without their bodies | Deletes the most code, but every recently overwritten object is unreadable for the whole outage. Not built |
| One ceiling per key: the intersection of all grants, and unknown tags if any differ | Not built. Most overwrites change a tag, and unknown tags match every Deny, so one such statement would lock everyone out of the key. One end condition for the whole row also never holds on a key that changes faster than it ships |
| **A list of limits, each with its own end** | Chosen. Only the ninth limit is intersected |

**Design.** Merging is unchanged. In the same commit the receiver stores an `accessCeiling`, and authorization needs the record and each limit. The limits are:

- the owner, grants and tags of the sender's current version, or nothing but the bucket's owner if the shown version is removed;
- what the shown version permitted before the unit's edits. If it arrives together with edits, it has no grant, and the tags that changed after its replacement are unknown;
- each key edit of the unit, because its target may be the missing version;
- the pending record that the merge may replace. This also keeps a denial from before the upgrade.

A unit that omits later content names the sender's current version (`Unit.OmittedCurrent`). Any other contains it, so it sends nothing more.
A limit ends when the shown version reaches the one that caused it, or when no awaited change is missing. Reads evaluate that, and whether a later local edit has lifted a field, so neither users' writes
nor the merge of a body touch the row. The tombstone queue removes it. An offer that brings its body does no further lookup.

**What differs from the plan.**

- Missing versions between the shown and the current one add no limit. An unversioned key never offers them, and a named one remains readable by its ID.
- Nothing could be deleted. At cluster version 3 no ceiling is stored, so `FindEnforcedPending`, `pending_edits.go` and the authorization against the pending record are still the only protection during a rolling upgrade, and for rows from before it.
  They also cover a read by version ID whose removal or key edit waits, and a version that an early offer brings without its later edits. A ceiling covers neither.
- "Any later local write lifts a field" was too wide. A self-copy inherits the tags and grants that the ceiling excludes, so only an edit after the copy counts, and no delegated grant does.

**Limits at cluster version 4.** [Version 5](known-changes.md) closes the first three. A cluster that hides the shown version with its own upload stores no ceiling for it, and uncovers it without one if it then removes that upload while the peer is away.
After a write-off the ceiling stays on the cluster that stored it. It is no record, so the rebuilt cluster serves the old content under its own ACL.
If a revocation of the missing version overtakes its body, that body ends the ceiling, and is served under its earlier ACL until the revocation is offered again
(`put-public | put-deferred-public to-standby@1 set-private to-standby@2 to-standby@1`). Unknown tags can refuse a reader needlessly ([access7-03](bug-access7-03.md)).

**Search.** `test/keysearch` checks two more properties at every step. *Access:* a grant or a tag permits a read of the current version only if it did so for that content in a single store.
*Denial:* a refusal ends only with a local edit, a removal or other content, and none survives the drain. Without the limits, 18 of 991 histories of the space `ceilings` violate the first.
A sample of 6,038 longer ones found one defect in the first draft: the tags that a self-copy inherits can have the version of its key edit, which passed for a local edit.
After that fix, 32,438 histories with up to five writes, two failovers and three link events violated neither.

Six histories of those samples violate the older properties `pull` and `privacy`, and do so without the ceiling too. In each, an owner shares the outdated version that the new primary shows, without a condition.

| Example | Effect |
|---|---|
| `enable put-private \| failover delete@1 put-deferred-public send put-chunked-private failover pull set-public` | The shared version had been removed, and was served by its ID, because the pending tombstone took the grant. Fixed: a pending removal now permits nothing |
| `put-private enable put-public suspend \| put-deferred-public to-standby@1 put-chunked-private set-private failover to-primary@1 set-public put-deferred-public` | The grant reaches the other cluster's record before the upload that followed it. The checker reads that record; in all three such histories the ceiling refuses the read |

A last sample of 35,879 histories in six spaces violated neither new property. Two more violated `privacy`, such as `put-public | failover pull put-chunked-private send set-public put-chunked-private`.
There a replaced upload arrives with its last ACL, which the single store did have, but at none of the checker's cuts.

**An independent search** ran 312,404 sampled histories at cluster version 4, with up to five writes, two failovers and three link events. It found [access7-01](bug-access7-01.md). The other violations are limits of the checker:

| Property | Example | Why the product is right |
|---|---|---|
| `privacy` | The two examples above that are not fixed | The single store had that state just before an upload replaced the `null` version. With a cut there, all 11 such histories pass, and 157,819 of the sampled ones ran without this violation. The checker keeps its fewer cuts, which are stricter |
| `atomicity` | `put-public \| enable put-deferred-private force delete recover put-chunked-public` | The delete becomes a marker only on the receiver, so it does not wait for the next body. The single store had that state too, and it reveals nothing |
| `convergence`, `availability` | A multipart copy of a settled key, and then a bound edit on the other cluster | That copy is an upload with another ETag, but the oracle gives it the label of its source. No space of the suite combines the two |
| `denial` | `enable put-public suspend \| set-public@1 failover set-public put-deferred-private to-primary@1 copy-public failover set-public@1` | The owner's grant lifts the ceiling, although it preceded the refusal. Only the pending record refused, until it became public too |

**[ci-18](bug-ci-18.md) stays open.** The ceiling makes the held-back tag edit count for authorization, but a read still shows the ACL without it.
