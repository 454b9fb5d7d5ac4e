# access7-01: a self-copy publishes an upload that drained together with the removal of the shared version

- Class: SECURITY
- State: fixed
- Found by: an independent test, with sampled long histories of the key search
- Test: `TestReplay`, "a self-copy publishes the upload that follows a removal" and "a self-copy publishes the successor of a removed null version" (test/keysearch)
- Cost: one lookup of the current version for each drained unit that has a tombstone

The old primary had removed a public version by its ID and uploaded a private one. A client read the public version on the new primary, and sent its header edit just after the drain.
The copy restated the grant, and so published the private upload, although it was within the two minutes of [replaced state](replaced-state.md).

**Cause.** A removed version passed its hashes to its successor at the moment of the removal. If the unit stored the successor later, there was none yet.
A `null` version from before versioning passed on nothing, because it looks like an object of an unversioned bucket.

**Fix.** Once a unit has merged, the version that was current before it passes its hashes on if the unit has removed it.
