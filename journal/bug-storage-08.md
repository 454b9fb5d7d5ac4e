# storage-08: a fragment that cannot be opened was never rebuilt, and stopped the scrub

- Class: PROMISE
- State: fixed
- Found by: an independent test of storage
- Test: `TestFragmentThatCannotBeOpenedIsDamagedAndCanBeDeleted` (internal/pack/disk)
- Cost: a disk with an unreadable shard directory is `failed`, and all its fragments are rebuilt

With one inode cleared on ext4, `disk scrub` verified nothing, `status` reported full strength, and `disk retire` did not return.

Only an error of `ReadAt` counted as damage. An error of `Open` ended the scrub's pass, and the file could not be deleted, so the disk never became empty.

Such an error is now damage, unless the process lacks a resource or the disk's stamp is unreadable too (`TestOpenErrorOfTheProcessOrTheWholeDiskIsNoDamage`).
A released file whose inode is damaged is logged and left out of listings. A file without read permission is rebuilt too, but a salvage does not give it up.
A shard directory that cannot be listed had the same effect on the scrub, and now fails the disk (`TestDiskFailsWhileAShardDirectoryCannotBeListed`).

The case's script still reports a bug, because it waits for the damaged file's name to leave the directory, and that file cannot be deleted. A listing in that run showed the rebuilt fragment beside it, and `disk retire` exited with 0.
