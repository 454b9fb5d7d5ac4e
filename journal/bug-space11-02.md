# space11-02: an object that cannot fit on the standby destroys its held copies, and delays all uploads

- Class: LOSS
- State: open
- Found by: an independent test of the fixes of [limits-07](bug-limits-07.md) and [limits-08](bug-limits-08.md). Release 5a4f9e05 has it too
- Test: `TestObjectThatCannotFitEvictsNoHeldCopyOfTheStandby` (test/simulation)
- Known issue: The partial copy of an object that is larger than the standby's free space fills its disks. The standby then evicts its held copies, even if the object cannot fit without them, and other uploads ship only between its attempts. With several such objects they can wait for minutes.

The standby had disks of 300 MiB, and the only held copies of 200 photos, 29 MiB in all. The primary accepted an object of 320 MiB. The object never shipped, and `drain undo` then lacked all 200 photos in one run and 137 in another. With an object of 100 MiB it lacked none.

Beside one object of 220 MiB on disks of 200 MiB, photos of 100 KB reached the standby after up to 106 s. Beside three, which refilled the disks at once in turn, five small objects were unshipped when the run ended, the oldest for 270 s.

**Cause.** The receiver does not know how much of an object is still to come. `CanEvictionFreePacks` compares the held bytes with the deficit of the disks, which is small whenever a transfer has just reached the reserve.
The token's holder takes the space of each eviction, and that counts as progress. It keeps its partial copy, and thus the disks full, for `maxTokenStallTime` after its last chunk.

**Not attempted.** Evicting nothing while a partial copy exists would block an object that does fit without the held copies. The sender would have to announce the missing bytes,
so that the receiver can refuse an object that exceeds its free space, garbage and held copies together.
