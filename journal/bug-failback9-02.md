# failback9-02: a new version overtook the revocation or removal of a lower one

- Class: PROMISE
- State: fixed
- Found by: an independent test, in 1 of about 34,000 sampled histories of the key search
- Test: `TestReplay` (test/keysearch)
- Cost: a key with up to four unshipped versions, of which a lower one was edited or removed, again offers them all. Not timed

A client made a version private, or removed it, and then uploaded another. The peer could show the upload while the lower version was still public, until that one's own offer arrived. No release had this.

**Cause.** A [speed-up](versioned-cold-drain.md) ended a unit at its head even if the summary listed every unshipped row. It was meant to leave out uploads without their bodies, and also left out edits and removals.

**Fix.** The shortcut applies only if no listed row that it would omit has changed since its upload.

A key with over four unshipped versions still ends its unit at the head, as it did before the speed-up. There the revocation lags like any other unshipped change.
