# Who may use the last bytes

## Problem

Only the reserve stopped uploads, whatever had filled the disk. Dead segments, unpacked bodies and dead bytes of packs counted as live data, so a burst gave 507 and cost held copies
([limits-08](bug-limits-08.md)). Packing stopped before uploads did ([limits-K32](bug-limits-K32.md)), and deletes that free nothing ranked with those that do ([limits-03](bug-limits-03.md)).

## Decision

A used byte is either **garbage**, which work in progress will free, or persistent. Each kind of disk measures its garbage.

1. With ample space nothing changes. The **margin** is a quarter of a disk, at most 16 GiB, above its reserve.
2. Within the margin, uploads wait and then get `SlowDown` while garbage exceeds twice the free space. So uploads leave a third of the room to drains, which are not throttled.
   The work that frees space becomes urgent before that, and a drain then does not postpone it.
3. Garbage that has not shrunk for a minute counts as persistent, so a stalled packer or reclaimer cannot block uploads beside free space.
4. The reserve is used in this order: small uploads; packing that frees a log on the same file system; edits and deletes that remove nothing; rewrites of packs; removals and compaction.
5. 507 and evictions need full disks without garbage. An eviction also needs enough held bytes to end the shortage.

| Option | Result |
|---|---|
| The rate limiter of the packer, started earlier | Removed. It knew neither free space nor garbage in packs, and needed two packs to measure a rate ([fix16-02-late](bug-fix16-02-late.md)) |
| A rate of free space divided by a time | Rejected on paper. It needs no measure of garbage, but cannot tell `SlowDown` from 507, and slows the filling of a disk with live data |
| No margin: throttle whenever garbage exceeds free space | Rejected on paper. Deleting half of a large cluster would stop its uploads for hours |
| Waiting at the leader | Rejected on paper. A waiting upload would hold a slot of its gateway, which deletes need |
| Counting a log's garbage as garbage of the pack disk on its file system | Built and removed. It throttled uploads while the log itself saw no urgency, so a three-node cluster waited for the stall timeout. The log now counts its free space above the packs' reserve instead |
| Counting unpacked bodies as garbage on three nodes with one file system each | Built and removed. Packing frees nothing there, and uploads of live data waited about 6 s for it |
