# history-02: listed parts disappear on the standby

- Class: WRONG
- State: fixed
- Found by: an independent test of failovers
- Test: `TestOpenUploadKeepsItsListedPart` (internal/shard)
- Cost: applies from cluster version 3

`recordRow.load` merges the upload's end into a dirty part, so the part was offered as a tombstone that overtook the completed object.
A merge now ignores the tombstone of a part. Each cluster already removes the parts of an ended upload by itself.
