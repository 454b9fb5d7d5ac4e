# failback9-05: a removal uncovered a version beneath delete markers that had not drained

- Class: PROMISE
- State: fixed
- Found by: an independent test, in a sampled history of the key search
- Test: `TestRemovalUncoversNoVersionBeneathAnUnshippedMarker` (test/keysearch)
- Cost: such a removal gets 503 until the old primary can be pulled from, or has drained

A key had over four unshipped versions, and its highest drained first. The old primary failed again, and a user removed that version. The key then showed a public version that unshipped markers had deleted.

**Cause.** A [unit](../docs/replication.md#object-versions) of such a key ends at its highest version, and the receiver did not record that it had ended early. [failback9-02](bug-failback9-02.md) covers the keys with fewer.

**What failed.** The bug was first classed as lag, and the guarantees were narrowed to allow it. But the cluster had shown a state from after those markers, so its reads regressed. That sentence is removed.

**Fix.** From cluster version 5 the receiver [records the floor of the unit](known-changes.md), and refuses a removal that would make a version beneath it current. A complete unit, as from a pull, or the end of the drain lifts that.

**Independent test.** The random histories of [K-12](bug-K-12.md) had up to 16 unshipped changes, including delete markers, and passed; 9 of their 154 refusals were for a key whose versions had all arrived.
