# promises-01: a shard restore leaves retained copies in an unreadable pack

- Class: PROMISE
- State: open
- Found by: an independent test; `chaos --seed 46052`, one of 60 runs
- Test: `TestRestoreWithWriteOffLeavesNoUnreadablePackOfRetainedCopies` (test/simulation)
- Cost: a chaos run that wipes a standby with packed retained copies fails with "the packs of cluster b are not known to be at full strength"
- Known issue: If a shard restore follows the loss of the packs that held superseded copies, `PacksUnreadable` lasts until those copies expire, even with `--write-off`. No object is affected, and `verify --bodies` names the copies. Restore the other copies that you need, and shorten `settings --retention`.

After two failovers, four of the standby's five nodes were wiped, and its shards were restored with `--write-off`. Eight packs stayed unreadable.
`verify --bodies` read all 9,456 objects in both clusters, and named 13 unreadable retained copies.

**Cause.** The surviving replica still has the rows of those copies, and the other cluster never had their bodies.
The restore releases such [held copies](bug-restore8-01.md), but skips a row with a superseded change.

| Possible fix | Why it was not made |
|---|---|
| Release them like held copies | A restore without `--write-off` would then delete the only copy of an acknowledged upload whose disks are merely not mounted |
| Release them only with `--write-off` | A restore whose surviving replica has every row needs no such flag, so the problem would remain for it |
