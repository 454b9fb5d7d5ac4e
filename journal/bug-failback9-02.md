# failback9-02: a new version overtook the revocation or removal of a lower one

- Class: PROMISE
- State: fixed
- Found by: an independent test, in 1 of about 34,000 sampled histories of the key search
- Test: `TestReplay` (test/keysearch)
- Cost: a key with two to four unshipped versions reads the lower ones again, and offers them all if one needs no body. Not timed

A client made a version private, or removed it, and then uploaded another. The peer could show the upload while the lower version was still public, until that one's own offer arrived. A lower delete marker lagged in the same way, so the removal of the versions above it uncovered deleted content. No release had this.

**Cause.** A [speed-up](versioned-cold-drain.md) ended a unit at its head even if the summary listed every unshipped row. It was meant to leave out uploads without their bodies, and also left out edits, removals and delete markers.

**Fix.** The shortcut applies only if every row that it would omit is an unedited upload with a body. A first fix consulted only the summary, which does not show delete markers.

A key with over four unshipped versions still ends its unit at the head, as it did before the speed-up. There such a change lags like any other unshipped change.
