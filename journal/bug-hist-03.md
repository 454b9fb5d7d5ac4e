# hist-03: one self-copy stops a shard's replication while its key is written

- Class: HANG
- State: fixed
- Found by: an independent test of the core
- Test: `TestVersionsOfAnEditedKeyDrainWhileTheKeyIsWritten` (internal/replication)
- Cost: the receiver reads a key's edits for each unit that lacks a body

With the key units of [22.1](bug-22.1.md), a version of a key with any key edit waited for every higher version of its unit that lacked its body. A steady writer kept renewing those, so the older
versions never merged, the edit never became stable, and 512 waiting shipments blocked the shard's other bodies.

A version now waits only if an edit would reach it in place of a missing one: the edit must follow the missing version, and precede every stored upload above it. A self-copy also waits with an earlier removal.
On real processes the standby caught up within 20 s while the writer ran. A search of 700 random histories of each length, with up to 5 writes, 2 failovers and 3 link events, found no violation.
