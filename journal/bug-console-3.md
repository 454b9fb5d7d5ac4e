# console-3: the console's lookup omits a drained purge

- Class: WRONG
- State: fixed
- Found by: an independent test of the console
- Test: `TestLookupShowsThePurgeThatCoversAKey` (test/simulation)
- Cost: none

The lookup said that a key had no unshipped change, although a purge of its prefix had drained.

**Cause.** A query for an exact key admitted only objects and versions.

**Fix.** It also admits the purges that cover the key, and the page names their prefixes.
