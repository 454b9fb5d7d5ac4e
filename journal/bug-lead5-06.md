# lead5-06: a shard's first erasure discarded manifests without a retry

- Class: WRONG
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestFirstErasureRetriesBeforeItDiscardsAManifest` (test/simulation)
- Cost: if the first erasure fails, `erased_through` is a quarter of the deadline earlier until the next one

With one of three nodes down, a new deployment discarded manifests within minutes. The manual allows that only after a sixteenth of the erasure deadline. No object was lost, but a rewrite of such a pack has to scan the rows.

The age of a shard that had never been erased counted from 1970, so its first erasure was urgent.

The first erasure no longer discards. If it cannot trim a manifest, it records an erasure that is just due. The usual retry period follows, and a change of leader does not extend it.

An independent test found that manifests are also discarded at the first attempt after a long stop. That is intended, because the deadline runs during downtime, and the manual now says so. No object is lost.
