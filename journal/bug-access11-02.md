# access11-02: a written-off ceiling outlived a purge or an overwrite

- Class: PROMISE
- State: fixed
- Found by: an independent test of the fix of [K-11](bug-K-11.md)
- Test: `TestWrittenOffCeilingIsErasedWithItsContent` (internal/shard)
- Cost: while a shard has a written-off ceiling, one point lookup for each upload of a `null` version and each swept row

After a write-off, a purge and `compact`, the disks still had the key's name and the tags of its lost upload. An overwrite also left those tags.
Under cluster version 4 the surviving cluster kept them, and with the fix of K-11 both clusters did.

**Cause.** Only an entry of the tombstone queue removes a ceiling. An overwrite adds none, and neither does a sweep that reaches the key after its purge has become stable.

**Fix.** Both add an entry if the key has a written-off ceiling. The case passes on separate processes.

A write-off under cluster version 4 stored no such row, and kept the ordinary one. Once the shard has its lifetime indexes of version 5, a purge or an overwrite queues that row too.
This costs a lookup only while the shard has a ceiling and its peer has been rebuilt or restored.

**Limit.** A purge or an overwrite that preceded the upgrade has left its row. An upload and a delete of the key remove it.

**Independent test.** Overwrites, delete markers and their removal in a suspended bucket ended no ceiling that still applied, on the surviving or the rebuilt cluster.
