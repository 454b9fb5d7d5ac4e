# access8-02: a standby's refusal after a strict tag edit ended before the later bodies arrived

- Class: PROMISE
- State: fixed
- Found by: an independent test, in 1 of about 120,000 sampled histories of the key search
- Test: `TestStrictTagEditStillDeniesWhileItsTargetLacksItsBody` (test/keysearch)
- Cost: a merge that waits for a body reads up to 32 key edits, if its key has a pending version

Cluster a showed version 1.2, and had the record of version 2.3 without its body. A tag edit in a strict bucket, whose target was 2.3, made a policy refuse the read of 1.2.
After another failover, cluster b uploaded version 4.1 without the tag. During the drain, cluster a permitted the read of 1.2 again before it had the body of 4.1.

**Cause.** Reads were authorized against the pending version with its key edits. When 4.1 replaced it, the ceiling kept that version's access without them. An ordinary edit also changes the shown version, but a strict one does not.

**Fix.** From cluster version 5 the ceiling also keeps the tags of the latest such edit among the last 32 key edits that found the shown version. Deriving all of them would read the key's whole history in each merge.

**Independent test.** A similar history passed on separate processes, but also on 5a4f9e05, so only the key search confirms this fix.
