# connectors-07: `changes --follow` stays on the old primary

- Class: WRONG
- State: fixed
- Found by: an independent test of 5a4f9e05
- Test: `TestFollowerOfChangesMovesToTheNewPrimary` (test/scenario)
- Cost: none

After a switchover and a cut link, the follower printed none of the new primary's 50 uploads.

**Cause.** The client looks for the primary again only after an error, and the former primary answered as a standby.

**Fix.** A node refuses the operator's read of a feed unless it holds a lease.

The original script ends by reading the cursor file of a piped command, which since [connectors-05](bug-connectors-05.md) only the consumer advances. It passes without that step.

**Independent test.** The follower moves to the new primary; the original script still stops at its last step.
