# client5-03: `restic prune` before the drain destroys an acknowledged backup

- Class: LOSS
- State: open
- Found by: an independent test of the clients
- Test: `TestGarbageCollectionKeepsTheTargetOfAnUnshippedReference` (internal/tools/simulation)
- Cost: none
- Known issue: While an epoch is undrained, `restic prune` and similar tools delete objects to which only unshipped objects refer, which damages that backup. Wait for the drain, or use a versioned bucket.

The link was cut just before a backup ended, so its first packs shipped and its index did not. After the failover, `restic unlock` and `restic prune` deleted 5 packs as unreferenced. The drain then delivered a snapshot that could not be restored.

**Cause.** Listings lack the unshipped keys until the drain ends. The store lost no write: each pack was removed by a later acknowledged delete.

**Why it has no fix here.** The new primary cannot know the unshipped keys, and a reference inside a body means nothing to it. It would have to refuse listings or deletes for the whole outage, which blocks users,
or keep every deleted object, which is what a versioned bucket does. The manual now names the case.
