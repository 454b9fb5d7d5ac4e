# space11-02: an object that cannot fit on the standby destroys its held copies, and delays all uploads

- Class: LOSS
- State: fixed
- Found by: an independent test of the fixes of [limits-07](bug-limits-07.md) and [limits-08](bug-limits-08.md). Release 5a4f9e05 has it too
- Test: `TestObjectThatCannotFitEvictsNoHeldCopyOfTheStandby`, `TestObjectThatCannotFitTakesNoSpaceAndShipsOnceItFits` (test/simulation)
- Cost: three fields in a node's report, and one row read for each led shard every second. A refused object is offered every 10 s. Not timed

The standby had disks of 300 MiB, and the only held copies of 200 photos, 29 MiB in all. The primary accepted an object of 320 MiB. The object never shipped, and `drain undo` then lacked all 200 photos in one run and 137 in another. With an object of 100 MiB it lacked none.

Beside one object of 220 MiB on disks of 200 MiB, photos of 100 KB reached the standby after up to 106 s. Beside three, which refilled the disks at once in turn, five small objects were unshipped when the run ended, the oldest for 270 s.

**Cause.** The receiver does not know how much of an object is still to come. `CanEvictionFreePacks` compares the held bytes with the deficit of the disks, which is small whenever a transfer has just reached the reserve.
The token's holder takes the space of each eviction, and that counts as progress. It keeps its partial copy, and thus the disks full, for `maxTokenStallTime` after its last chunk.

**Fix.** The query for missing chunks, which precedes each attempt, already names the whole object. The receiver now refuses it if the missing chunks exceed its free space, garbage, held copies and other partial copies together.
Each term is an upper bound, so an object that can fit is never refused for good. On full disks the code's overhead cancels, so a transfer that began on a wrong estimate is stopped there.
A refused object takes no token and renews no partial copy, and no shard evicts until that copy is gone. No sender had to change.

**Rejected by reasoning.** Evicting nothing while a partial copy exists would block an object that does fit without the held copies. Not counting the other partial copies would refuse all six videos of limits-07, again and again.
Dropping a refused copy at once would discard its progress whenever a node's report is late.

On real processes, one run each: `drain undo` restored all 200 photos beside the object of 320 MiB, and in the case of limits-07. Beside three oversized objects, every other upload had shipped at the next check, 5 s later.

**Limit.** An object that fits only without the held copies still evicts them, as live data should. Objects of up to 4 MiB are not examined, because the log may have room for them. A multipart object is [fixes12-01](bug-fixes12-01.md).
