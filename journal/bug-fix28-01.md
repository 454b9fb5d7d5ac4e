# fix28-01: a self-copy that names an unshipped version ignores its ACL

- Class: SECURITY
- State: fixed
- Found by: an independent test of the fix for client5-01
- Test: `TestSelfCopyThatNamesThePulledVersionHasItsOwnACL` (test/simulation)
- Cost: none

During a drain, the owner copied an unshipped public version onto its key, with the one grant that the shipped version had. The copy stayed public.
Naming the version by its ID was a regression of [client5-01](bug-client5-01.md). Naming it by its ETag was wrong before.

**Cause.** A copy that restates the grants which its own pull has replaced keeps the pulled ones. That rule ignored which content the request named.

**Fix.** It applies only if the request's version ID and `If-Match` conditions accept the record from before the pull.
