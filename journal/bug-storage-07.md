# storage-07: A snapshot discards the only intact body of an edited object

- Class: LOSS
- State: fixed
- Found by: an independent test of storage and recovery
- Test: `TestBodyOfAnEditedRowIsServedAndReusedOnlyIfItIsTheSame` (internal/storage/rowstore)
- Cost: none

A replica missed a tag edit, and held the only intact copy of the body. It refused to serve that copy, and dropped it when it installed a snapshot.

A body was identified by its row's whole value. Two values of a record now describe one body if their content versions, lengths and checksums are equal, as between the clusters.
The key, length and checksum alone would confuse two contents with one CRC.

On real processes GET answers 200 on all three nodes.
