# record2-02: a self-copy undoes an unshipped revocation of another self-copy

- Class: SECURITY
- State: fixed
- Found by: an independent check of random histories against a model
- Test: `TestReplay` and `TestSearch/siblings` (test/keysearch)
- Cost: a self-copy with a sibling keeps one more row until it is stable; during a drain, a write to a self-copy of an earlier epoch scans the key's self-copies, and may write a snapshot

After a failover, the new primary copied a public version onto itself and made the copy private. After a failback, the first cluster
had not received that, and copied the same version with its public ACL restated. The key was public for good, and a tag edit was lost.

Both copies sort directly above their upload, the later one first. It inherited only from the version that it had found, and the revocation was on its **sibling**.

A self-copy now inherits from the highest sibling that existed when it was written. Which one that is can change when a removal arrives, so the
registers of a sibling have their own row, which the code for a copy's source maintains. A later revocation of the found version still holds.

The key search missed it for two reasons. It stopped at one failover, and its single store had the same mistake. That now inherits
from a sibling too, and the space `siblings` has three writes and two failovers.
