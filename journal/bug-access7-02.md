# access7-02: a self-copy publishes an upload that follows an unshipped purge

- Class: SECURITY
- State: fixed, for the two minutes of [replaced state](replaced-state.md)
- Found by: an independent test of the fix for access7-01
- Test: `TestSelfCopyDoesNotRestateTheGrantsOfAPurgedObject` (test/simulation); `TestReplay` (test/keysearch)
- Cost: for two minutes after a purge has drained, a self-copy without a condition adds no grant to a drained upload under its prefix

The old primary purged a shared key and uploaded it again. A client that had read the key before the drain copied it onto itself just afterwards, and gave the new upload the old grants.

**Cause.** The check needs the hashes that a merge leaves in the key's row. A purge merges as one prefix tombstone, which visits no row, so the later upload looked like a new key.

**Fix.** The shard stores the time and the lowest version of its recently merged purges. If one of them covers a key with drained content, any stated grants count as replaced, so the copy gets the intersection.
The prefix tombstone or, once that is collected, the purge history says whether it covers the key. Nothing of a purged object is stored.

Hashes in the tombstones were rejected: they would outlast the sweep, and the merge would have to visit the rows. Refusing the copy was rejected too: it is an owner's ordinary edit.

[access7-02-rest](bug-access7-02-rest.md) extends this to checksum headers, sizes, `versionId=null` and ACL documents.
