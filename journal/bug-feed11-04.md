# feed11-04: events and inventories show a grant that the access ceiling refuses

- Class: WRONG
- State: open
- Found by: an independent test of the feed's fixes
- Test: `TestInventoryShowsNoGrantThatTheAccessCeilingRefuses` (test/simulation)
- Known issue: While the body of a private replacement is missing, events, inventories and GetObjectAcl show the replaced version's grants, although reads are refused. A mirror of public objects should check each with an anonymous read.

Four public objects were replaced by private ones of 12 MiB over a slow link, and the primary stopped. Anonymous reads on the new primary got 403, but its inventory and the events of later tag edits called all four public.
Release 5a4f9e05 does the same. With public replacements no read was refused.

**Cause.** An [access ceiling](access-ceiling.md) is no part of the record, and only authorization applies it. By the code, a write-off keeps the ceiling, so the difference then lasts until the next ACL edit.

**Not attempted.** Limiting the grants at the time of the read is not enough: a ceiling begins and ends without a change of the record, so both would need an entry.
