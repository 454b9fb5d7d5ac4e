# access11-01: after a purge, the removal of a new version got 503 for the rest of an outage

- Class: PROMISE
- State: fixed
- Found by: an independent test of the fix of [K-12](bug-K-12.md), which caused it
- Test: `TestPurgeEndsTheRefusalOfRemovals` (internal/shard)
- Cost: a lookup of the prefix tombstones for a key that has missing changes

A key had twelve unshipped versions when the old primary failed again. The user purged it, uploaded it and removed that version. The removal got 503, although the purge had deleted everything that it could uncover.

**Cause.** Only a complete unit or the stable version ended the floor beneath which a key [may lack changes](known-changes.md).

**Fix.** A purge that follows those changes ends it too. The case passes on separate processes.

**Independent test.** A purge ended the refusal for the keys under its prefix and for no neighboring key, and no removal uncovered a replaced version.
