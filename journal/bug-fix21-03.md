# fix21-03: a tag edit moves the date if a far date first merges after a second failover

- Class: PROMISE
- State: fixed
- Found by: an independent test of the fix for fix6-04
- Test: `TestTagEditKeepsTheDateIfAFarDateMergesAfterASecondFailover` (internal/shard)
- Cost: as in [fix6-04](bug-fix6-04.md), such an object never validates by its own date

Cluster a dated a key an hour ahead, b overwrote it in epoch 2, and the records first merged in epoch 3. Twenty days later a tag edit moved `Last-Modified`, and with it the lifecycle age.

`mergeDates` marked a far conflict as final only in the epoch that had issued the object's date, so a later merge resolved it with a new date.

A far conflict that an earlier epoch issued is now final in whichever epoch it merges, but see [fix25-01](bug-fix25-01.md) for a key that was written again. One from a later epoch needs no wrong clock, and is still resolved.
