# ci-19: nearly full disks cost held copies that were too small to help

- Class: LOSS
- State: fixed
- Found by: CI on a host with 19 GB free of 270
- Test: `TestLowSpaceKeepsHeldCopiesThatCannotRelieveIt` (test/simulation), `TestNodeSeesTheHostDiskOnlyWhenItIsAboutToFill` (internal/tools/devcluster)
- Cost: an early eviction starts later, so a fast writer is more likely to be refused before it has freed space

`TestCustomerKeysThroughAFailback` and `TestDrainShowsItsProblemsAndWhatItSuperseded` failed after the nodes had evicted 12 bytes of held copies. No upload had been refused.

**Cause.** The pack disks were within their headroom, and that alone started an eviction, whatever it could free. The tests met it because their nodes saw the host's disk, which others had filled.

**Fix.** While no upload is refused, a shard evicts only if its held bytes are at least the room that is left for it. The threshold falls to zero with the room, and the eviction stops
by itself once it has freed enough. Separately, the nodes of a development cluster see a nominal disk,
as do the tests' `server` processes through `EPOCHSTORE_NOMINAL_DISKS`.

| Option | Result |
|---|---|
| Evict only while uploads are refused | Not built. It is the simplest, but every shortage that held copies cause would then reach users |
| A minimum, such as 1% of a disk | Not built. It means something else for 3 disks than for 500 |
| For the tests, a default capacity in `faultinject.Disk` | Not built. It costs a walk of the data directory ten times a second and a stat for each write, which benchmarks would pay too |
| For the tests, a smaller `reserve_bytes` | Not enough. On a disk of 500 GB, packs keep a further 12 GB free, and their headroom is 10 GiB |

**What remains.** Disks that refuse uploads still cost held copies of any size: a node does not know how far below its reserve another node's disk is, and the copies' index rows take space too.
