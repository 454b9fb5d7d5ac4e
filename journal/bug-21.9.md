# 21.9: `compact` cut short steady downloads of replaced objects

- Class: PROMISE
- State: fixed
- Found by: an independent test of storage and recovery
- Test: `TestCompactSparesSteadyDownloadOfReplacedObject` (test/simulation)
- Cost: one small request to the shard's leader every 2 s of a download; `compact` waits 5 s instead of 3 s for a replaced blob

On real processes, downloads of deleted or overwritten objects of 16 MiB at 15 to 250 kB/s ended after 10 MiB. The received bytes were correct.

The leader kept a replaced blob only while it saw reads of chunks. A slow client's gateway had read ahead, and sent none within the 3 s that `compact` allowed.
A gateway now renews the blob for as long as the download is open, as it does for an upload.

Downloads at 15 to 30 kB/s could also end without `compact`. Linux wakes a blocked write only once a third of the send buffer is free, which at that rate takes longer than the client timeout.
After a timeout the server now writes once more, and counts what the socket accepts as progress (`TestWriteTimesOutOnlyIfTheClientMakesNoProgress`, internal/s3).
