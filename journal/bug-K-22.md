# K-22: a self-copy gets 200 without the grants that it states

- Class: WRONG
- State: open
- Found by: a review of the [rules for replaced state](replaced-state.md)
- Test: `TestSelfCopyAppliesTheGrantsThatTheDrainHasJustRevoked` (test/simulation)
- Known issue: For two minutes after the drain has removed grants from an object, a self-copy that states exactly those grants gets 200 and does not apply them. Share it with PutObjectAcl.

A drained revocation makes an object private. A client reads that, and shares it again by a self-copy with `public-read`. The object stays private.

**Why it is open.** The store's state and the request equal those of a client that read before the drain and only restates the old grants. Applying them would undo the revocation.
So the only other answer is a refusal. That was [built first](replaced-state.md), and failed about 20 requests in each drain of `bench failback`.
