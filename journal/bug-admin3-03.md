# admin3-03: one flipped bit in configuration.json stopped all writes

- Class: HANG
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestBitFlipNeverChangesAStoredConfiguration` (internal/control)
- Cost: 20 bytes and a CRC for each file, and a second pass over it when it is read; not measured

A node started with epoch 9 instead of 1 in its file. Its shards logged that epoch, the other cluster's followed, and every write got 503 even after the node was wiped.
A damaged revision spread to every node, after which none held a lease.

Only the catalog had a checksum, so any damage to `configuration.json` that left valid JSON was trusted. The same held for `successor.json`, `identity.json`, `disk.json` and a disk's scrub state.

`atomicfile.WriteJSON` now ends each of these files with a CRC-32C, and `ReadJSON` verifies it (`TestReadJSONNeverReturnsDamagedContent`). The checksum is a JSON member, so 1.1.0 reads the files after a rollback.
A file from an earlier release has none until it is next written: `configuration.json` at its next change, and `identity.json` and `disk.json` never. Their fields are compared with the node's settings and its known disks.
