# record2-01: on a full link, removed versions use up the turns of their class

- Class: HANG
- State: fixed
- Found by: an independent test with hot keys over a slow link
- Test: `TestReplacedVersionsShipBesideUrgentContent` (internal/replication)
- Cost: one more read of the record for each body or chunk that the content pipeline sends

Hot keys with ACL edits filled a link of 1 MB/s with urgent content. Hot versioned keys beside them almost stopped shipping, and kept an epoch undrained through 150 s of load.

Their class gets one turn in nine. Each version queued for the link, and learned of its removal only when its turn had come.
So the turns went to removed versions, and the pinned one waited behind them.

Content now leaves the queue when it is superseded. On real processes with ten keys, the versioned ones lagged by at most 31 s in a minute of load, against 62 s and rising.
With 13 keys the epoch drained under load, after about 80 s. The keys without urgent changes still share a ninth of the link: they lagged by up to 69 s, and a multipart one by 101 s.
