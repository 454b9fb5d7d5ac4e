# feed11-03: a restarted export skips objects or keeps deleted ones

- Class: LOSS
- State: fixed
- Found by: an independent test of the feed's fixes
- Test: `TestPipedInventoryResumesWithinItsFirstPage` (test/scenario)
- Cost: an empty cursor file is refused together with `--start` or `--partition`

Both cases were regressions of [connectors-05](bug-connectors-05.md), since which the program behind a pipe writes the cursor file.

| The program was killed | Result | Cause | Fix |
|---|---|---|---|
| Between truncating and writing the file | 173 of 200 objects were missing, with exit status 0 | An empty file dropped `--start inventory` | The command refuses the file |
| Within the first page | It kept 5 of 5 objects that were deleted before its restart | Without a cursor, a new inventory began after those deletes | The command stores the cursor of the inventory's start before it prints an event |

**Independent test.** Inventories that were killed at three points, also with a prefix or a partition, ended with the right keys, but `--start now` had the same gap ([followup11-02](bug-followup11-02.md), fixed).
