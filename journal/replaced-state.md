# State that the drain has just replaced

**Problem.** A client reads a key, the drain changes it, and the client writes back what it has read. That published a drained upload, undid a drained revocation, or restored old bytes
([core-03-drained](bug-core-03-drained.md), [fix28-02-drained](bug-fix28-02-drained.md), [fix37-01](bug-fix37-01.md)). The guards knew only the request's own pull, and each fix of them found another order of reads that they missed.

**What is impossible.** Take two histories that differ only in whether the client's read preceded the merge. The store's state and the request are equal in both, unless the store tracks reads.
Tracking them misses listings and cached answers, and mc's second HEAD would clear the record of its first. So a refusal for ever also refuses, for ever, the client that read afterwards.
A single store with a concurrent writer behaves the same. The argument does not exclude a refusal for a bounded time, and a client's read and write are seconds apart.

| Option | Result |
|---|---|
| A row per key with its previous current version | Not built: a merge would need an iterator for each versioned record, a second row, and a collection |
| A table in the leader's memory | Not built: a change of leader loses it, and replicas could not apply the check |
| The time and hashes in the row that the merge writes anyway | Chosen |

**Decision.** A merge on the primary stores in each row that it changes its time, whether it brought the content, and hashes of the grants, content headers and size that the row lost.
A new unversioned key stores nothing. The rare request does the search: it reads down from the current version through those that the drain or a self-copy added.
Only the removal of a version with such values reads another row in the merge, because its tombstone can be collected within the two minutes.

**Cost.** `BenchmarkMergeOverwrites`, in memory, on a loaded machine, three runs each, in µs per merged record:

| Overwritten object | Standby | Primary |
|---|---|---|
| Private | 3.3, 3.5, 3.8 | 3.8, 4.4, 4.5 |
| Shared, with a checksum header | 3.8, 4.0, 4.6 | 5.2, 5.6, 6.2 |

The effect on a whole drain was not measured.

**Corrections to the first design.**

- "A self-copy that restates the replaced grants leaves the ACL alone" is unsafe if the drain *added* a grant. A user who sees the new public ACL and restricts the object to the earlier grantee would get 200, and the object would stay public. That copy writes the intersection of the two ACLs.
- It first got 412 instead, as did a copy with the replaced grants above an earlier private copy. That failed about 20 requests in each drain of `bench failback`. The checkers had been taught to accept the 412, so only the count of failed requests showed it.
- "Only requests without an ETag condition are checked" would undo a drained revocation, which changes no ETag. The grants are checked against every earlier state with the same MD5.
- A condition on the source proves nothing about the current version, so it does not exempt a copy that names a covered one.
- mc and rclone compute their ranges from the size that they read. After the drain of a longer upload, their copy would truncate it, so the row keeps a hash of the size too.
- A merge stores a version without its key edits and then derives them again. Comparing each store with the previous one would record grants that no reader saw.
- A strict bucket skips the check. It gave no stale answer, and ignoring a grant would break its linearizability.

**The intersection.** It gives nobody more than the request states, or than the object gave just before, so it is safe whichever state the client read. Grants are compared by grantee: a group does not stand for its members.
If it equals the current ACL, the copy does not write the register. Its cost is that a deliberate share by a self-copy, with exactly the replaced grants, gets 200 and does not share. PutObjectAcl does.

**A needless refusal.** If s3cmd's copy has made the object private, any change that then drains into that row gives its ACL document 412, even one that kept the grants. The merged row does not show which it was. The object stays private.

**Erasure.** The hashes stay until the content is replaced or deleted, since removing them would rewrite every drained row again. Those of content have 16 bits, so they cannot identify an erased body.
A collision gives a needless 412 to one in 65,536 of the copies that change such a header within the window.

**The other cluster.** A client can also write back on the old primary, after a second failover. [edits7-02](bug-edits7-02.md) runs the same check there, against what its own unshipped writes replaced.

**Upgrade.** No merge can store the hashes before every node knows them. Until then the gateway builds the same input from its request's own pull, and calls the same check. `ObjectReply.Unpulled` stays for that.
