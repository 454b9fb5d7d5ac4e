# forced-retired-old-file: with a file from before a rebuild, `failover --force` promotes the retired cluster

- Class: WRONG
- State: open
- Found by: a review of the fix for forced-retired
- Test: `TestRetiredClusterCannotBeForcedWithAFileFromBeforeTheRebuild` (internal/tools/simulation)
- Cost: none
- Known issue: If the old nodes of a rebuilt cluster start again while no current member is reachable, `failover --force` with a configuration file from before the rebuild promotes them with their old data, and so does `control recover` if the other nodes are empty. Use the latest file, and wipe the nodes that a rebuild has replaced.

This is the remainder of [forced-retired](bug-forced-retired.md). No fix exists that keeps both `rebuild` and `failover --force`.

Take two runs in which `b` stops, the other sites are lost later, and `b` starts again. In one of them, `b` was rebuilt meanwhile on other hosts with another copy of the file, and those hosts are down too.
The rebuild could write neither to the stopped nodes nor to this copy. The command therefore reads the same file and gets the same answers in both runs, and it must succeed in the one without a rebuild.
