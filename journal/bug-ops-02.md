# ops-02: every node panics on a data directory of 1.0.0

- Class: CRASH
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestServerCommandConvertsADirectoryOfTheFirstRelease` (test/upgrade)
- Cost: none

The fix of [21.13](bug-21.13.md) probes the other nodes through `Options.DialPeer`. Only development nodes and tests set it, so `server` and `witness` called a nil function at every start.
No data changed, and no release had the bug. The option now has its default before any use, and a test starts the `server` command itself on the released files.
