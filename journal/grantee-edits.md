# ACL edits on stale authority

**Problem.** A guest had FULL_CONTROL of an object. The owner overwrote it privately, unshipped. On the new primary the guest set
`public-read`. The guest's edit had the higher version, so after the drain it published content that the guest had never been granted.

| Option | Result |
|---|---|
| Bind every grantee's edit to the content | It stops the overwrite case but not an unshipped revocation, and it undoes a grantee's "make private" when public content drains in |
| Refuse grantees' edits while an epoch is undrained | It blocks users for as long as the old primary is away |
| A cancelled edit reverts to the ACL beneath it | It restores grants that the edit removed |
| A cancelled edit becomes private | It needs no stored base, but removes the owner's grants that the grantee had kept |
| Intersect with every concurrent ACL that a cluster sees | One cluster may see an intermediate ACL that coalescing hid from the other, so they diverge |
| **Intersect with the highest ACL beneath the edit** | Chosen. The base only rises, so the result does not depend on the order of merges |

The gateway builds the `Delegation` from the record that it authorized, not the shard from the record that it holds. A cancellation changes no
version, so the write's condition on versions would miss one that merges between the read and the commit. With the gateway's copy, the
commit's own merge finds it.

Edits of one epoch share a `Delegation`, or a guest could grow a record without bound. Edits of different epochs nest instead. Collapsing
them was the first design, but two guests who found the same record in two epochs then look like one chain, and the earlier one's revocation of the later one is missed.

The tag write that cancels an edit can be overwritten before the other cluster has both. So a cluster that derives a cancellation ships the record again.

**Limit.** If the old primary overwrites such a tag write in a third epoch before shipping it, no cluster ever sees it beside the edit, and the edit stands.

200,000 random histories of up to 14 steps merge to the same bytes in either order.
