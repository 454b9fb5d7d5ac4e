# forced-retired-old-file: with a file from before a rebuild, `failover --force` promotes the retired cluster

- Class: WRONG
- State: outside the fault model
- Found by: a review of the fix for forced-retired
- Test: `TestRetiredClusterCannotBeForcedWithAFileFromBeforeTheRebuild`, `TestControlGroupIsNotRecoveredFromRetiredNodesWithAFileFromBeforeTheRebuild` (test/simulation)
- Cost: after a restart of every reachable node, `failover --force` and `control recover` are run twice
- Known issue: If the old nodes of a rebuilt cluster start again while no current member is reachable, and the configuration file is from before the rebuild, `failover --force` and `control recover` print the date and the members of their old state. Accepting it with `--accept-state-from` promotes them with their old data. Nodes that were only cut off during the rebuild, and never stopped, are promoted without that question.

This is the remainder of [forced-retired](bug-forced-retired.md). No fix exists that keeps both `rebuild` and `failover --force`.

Take two runs in which `b` stops, the other sites are lost later, and `b` starts again. In one of them, `b` was rebuilt meanwhile on other hosts with another copy of the file, and those hosts are down too.
The rebuild could write neither to the stopped nodes nor to this copy. The command therefore reads the same file and gets the same answers in both runs, and it must succeed in the one without a rebuild.

**Detection.** Only the operator knows which run it is. Both commands refuse until the operator repeats the date of the state's last change, which precedes the rebuild. See [operator-steps](operator-steps.md).
