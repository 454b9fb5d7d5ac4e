# connectors-06: an import trusts an undrained source

- Class: LOSS
- State: fixed
- Found by: independent test of the connectors
- Test: `TestSourceThatMayLackWritesIsUnavailable` (internal/importer)

The source was another deployment that had failed over with a backlog. The import closed with 20 keys missing, 20 stale and 20 revived, because it ignored `x-epochstore-undrained`.

**Fix.** Every response, a 404 too, counts as an outage of the source if it is undrained, or from a standby or a fenced cluster. `import start` refuses with that reason, and an open import waits.

**Cost.** Keys that have not arrived get 503 until the source has drained.

**Independent test.** The original case passes on real processes, and a review of the change found no other way to cause it.
