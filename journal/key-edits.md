# An edit reaches its target

**Problem.** In release 1.1.0 a key edit applied to every version between the one that it found and itself. An audit broke that, and its neighbours, in four ways:

| Unshipped | On the new primary | Result |
|---|---|---|
| Delete the current version | Make the key private | The version beneath stayed public |
| Two private uploads | Share the key | The noncurrent upload became public |
| Nothing | Self-copy, then delete the previous version | The copy had been an edit in place, so the only copy was gone |
| Enable versioning and upload | After a forced failover, delete the key | The tombstone was collected, and the upload returned |

**The target is not monotonic.** It is the highest version that existed at the edit. An upload that drains in raises it, and a removal lowers it. Registers only rise,
so the edit cannot be merged into a version until all earlier writes are known. Only the third option was built.

1. Derive it in each read. Every reader would have to choose between the stored and the derived record: listings, conditions, lifecycle rules, offers.
2. Let the edit's author decide and ship the result. It may hold no epoch by then, so the result would have no version.
3. Derive it after each merge, and store the result with the original beside it (`Record.Underived`). Readers need no change, and `object.Merge` drops what was derived. Once
   the edit is stable both clusters have the same inputs, and each merges it for good.

In normal operation a merge or a collection compares two integers to skip all of this.

**Which versions existed.** The key of a version's tombstone has its creation. Two removals merge to the earlier one, which needed no new field.
Null versions overwrite each other, so one that may lie above other versions leaves an ordinary version tombstone. A random test against a single store
(`TestKeyEditsConvergeToASingleStore`) found four mistakes there:

- That tombstone can merge before the write that replaces its null version. It then seemed to end at its own creation.
- A delete of `versionId=null` also ends a null version that has not arrived. After a further null upload nothing showed that, so the edit in between missed its target.
- An edit that follows the survivor's own plain delete must find no object. It reached the version beneath.
- Once replaced, such a delete counted as a marker although nothing had been beneath it. It hid a later self-copy from an edit.

**Self-copies.** The copy's row must sort above its source and be found by its ID, so the ID holds both versions. The design needed four more rules:

- A copy with its own ACL undoes an unshipped "make private" of its source, because it stays current. So it inherits the registers that it does not write. Its key edit
  stores them, since the source may be deleted first. Keeping the source's register versions in the copy itself fails: the tombstone that a merge assumes would replace them.
- "Make private, then delete the version" ships as a tombstone alone. So a copy loses its restated grants if its source had been removed.
  If the removal is in a third epoch, it follows the copy. So a write that skips an epoch first saves the unstable registers that it replaces.
- While versioning is suspended, a copy would be the null version and replace an unshipped null upload with stale bytes. So it gets an ID.
- An unshipped purge must not leave the copy. It is deleted at the version of its key edit, which every copy reserves. Its offer can arrive after the purge has been collected,
  so the merge also consults the purge history. After an eviction from that history the copy is visible until the sweep has shipped its tombstone.

**Missed versioning.** Converting a tombstone into a marker and shipping it races with the peer's collection. So each cluster derives the marker, as it does a target.
The survivor cannot tell which buckets are affected, so it retains what it replaces in all of them. Those copies are filed under its own epoch, because `restore` asks the epoch's owner.

**Restored shards.** An old replica can hold an edit that its peer has settled, after which the target's tombstone was collected. It then published the version beneath.
So it drops the stable edits that the peer lacks. It reports no shipped version until then, or the peer could settle an edit after copying the versions.

**Cost.** Key edits do not coalesce. At first each offered version read all edits of its key: with 200 unshipped versions and 3,000 tag edits of one key, the drain
had not ended after 90 s. Now an offer reads the copies of its own version and 16 further edits, and that drain took 7 s (one run each, on a busy machine).
Each merged unit still reads all of them once, while the shard applies nothing else.

| Change | Effect |
|---|---|
| Skip the edits that cannot reach a version | `BenchmarkSettleHotKey`: 25 to 6.5 ms. It skips no ACL edit |
| One such merge in the log at a time | One writer's p99 during the drain: 1,526 to 71 ms, and its maximum: 2.8 to 1.3 s (one run each) |
| A unit omits the receiver's own edits, which were 256 KiB of each | p99 38 to 50 ms, maximum 0.5 to 0.9 s (four runs). With a single edit the maximum is 0.2 to 0.4 s |

With 100 KB bodies that drain takes 42 to 59 s. The versions of a key with key edits merge from the highest down, one at a time.
