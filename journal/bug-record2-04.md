# record2-04: an unshipped null version and its self-copies wait for each other, and the drain never ends

- Class: HANG
- State: fixed
- Found by: an independent check of random histories against a model
- Test: `TestReplay` and `TestSearch/null-copies` (test/keysearch)
- Cost: none

A null version of 40 kB had not shipped. After two failovers and with versioning enabled, it was copied onto itself twice. Nothing of the key shipped again.

An offer carries one body, so one copy was always missing, and the null version waited for it. A self-copy waits for every earlier removal
that waits, and each record of the null version counted as one. So the copy that had its body waited for its own source.

A null version with content no longer counts: a later copy lies above whatever that has replaced.

The key search missed it because it stopped at two writes and one failover, and its space of copies had no large body.
A space can now have higher bounds of its own. `null-copies` has four writes and two failovers.
