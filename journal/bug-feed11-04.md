# feed11-04: events and inventories show a grant that the access ceiling refuses

- Class: WRONG
- State: fixed
- Found by: an independent test of the feed's fixes
- Test: `TestInventoryShowsNoGrantThatTheAccessCeilingRefuses` (test/simulation)
- Cost: while a shard has a ceiling, reading an event with grants costs one more lookup

Four public objects were replaced by private ones of 12 MiB over a slow link, and the primary stopped. Anonymous reads on the new primary got 403, but its inventory and the events of later tag edits called all four public.
Release 5a4f9e05 does the same. With public replacements no read was refused.

**Cause.** An [access ceiling](access-ceiling.md) is no part of the record, and only authorization applies it. By the code, a write-off keeps the ceiling, so the difference then lasts until the next ACL edit.

**Fix.** Events, inventories and `current` events have only the grants that a read of their version gets. The limits apply when the event is read, so no format changes and no write pays.

That needs no entry for the end of a ceiling. A named version stays readable by its ID, so only a `null` version is limited, and its limits end with its replacement, an ACL edit or a write-off. Each has an entry or a marker.
The start of a ceiling has none: like any other undrained change, the private upload is reported when it becomes readable.

**Unchanged.** GetObjectAcl returns the stored ACL, as it does beside a policy that denies the read. Clients write that answer back, and a ceiling can refuse what the final version grants,
so a limited answer would turn a passing limit into a revocation.
