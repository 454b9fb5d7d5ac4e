# client6-03: an unshipped `restic prune` damages a later backup

- Class: LOSS
- State: open
- Found by: an independent test of the clients
- Test: `TestUnshippedGarbageCollectionKeepsTheTargetOfALaterReference` (internal/tools/simulation)
- Cost: none
- Known issue: A restic backup that is made while an epoch is undrained can refer to data that an unshipped `restic prune` has deleted, and then cannot be restored after the drain, in a versioned bucket too. Run `restic check` after the drain, and back up again if it fails.

`restic forget --prune` ran on the primary while the link was cut. After the failover, `restic backup` found the old packs and uploaded none. The drain then applied the deletes, and the new snapshot could not be restored.

**Cause.** As in [client5-03](bug-client5-03.md), the new primary cannot know the unshipped changes, and a reference inside a body means nothing to it. The backup never wrote the deleted keys, so nothing superseded the deletes.

**Why it is open.** No fix was built; these were only argued. Cancelling a drained delete of a key that was read or listed since would undo acknowledged deletes. Retaining what a drained delete removes would keep
data that users have erased, and the backup would stay damaged until an operator restored each pack. Refusing reads until the drain ends would block users for the whole outage.

With the source files unchanged, `restic repair index` and `restic backup --force` made the damaged snapshot restorable again in an unversioned bucket.
