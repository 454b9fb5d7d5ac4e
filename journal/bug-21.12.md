# 21.12: a damaged manifest rolls the index back silently

- Class: LOSS
- State: fixed
- Found by: an independent test of recovery
- Test: `TestDamagedManifestNeverRollsTheStoreBack` (internal/storage/writeback)
- Cost: each flush creates one empty file and syncs its directory; the catalog has a new field, which 0cf10cc skips

Pebble takes a damaged record of its manifest for a torn write, and opens the state before it. Parsing the manifest cannot tell the two apart, so the evidence is outside it:
the catalog counts the flushes, and the name of an empty file repeats the count. An index that is behind that count is damaged, and the node copies its replicas from its peers.
The test inverts every byte of a manifest. In the original case the node logs the salvage, and `verify --bodies` agrees.

The report also named a failed pack disk's `LOCK`. It stays open while the disk is failed, and `disk retire` closes it, after which the disk can be unmounted.
