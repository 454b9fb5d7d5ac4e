# The audit log and revocation

Operator commands left no record, and a replaced certificate stayed valid for ten years. The options were compared by reasoning, not measured.

| Question | Rejected | Chosen |
|---|---|---|
| Where entries live | The voters' tables, which a forced failover or a recovery discards | Catalog rows, which every node and every backup has |
| Who writes them | The command line, before each command. A submission waits up to 1 s for silent nodes, and a failover cannot afford a second one | The control leader, in the change's own log entry. Only commands without such an entry record themselves |
| What a revocation names | A serial number, which is gone once `renew` has overwritten the file | A name and a time, except the caller's own certificate |
| Old secrets keys | Deleting them, after which a backup or a node on an old disk is unusable | They stay in the key file |

Removing the old authority closes every connection between nodes within 5 s. In three runs of 2 x 3 nodes on one machine, none of 2,658, 2,951 and 2,841 requests failed
during a rotation, and the longest took 27, 34 and 24 ms.
