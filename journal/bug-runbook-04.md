# runbook-04: `drain undo` publishes an object under a negated `Allow`

- Class: SECURITY
- State: fixed
- Found by: an independent test of the operator's procedures
- Test: `TestRestoredTagsGrantNothingUntilTheyAreSet` (test/simulation), `TestRestorationUnderATagPolicyNeedsAcceptsTagsDuringAnUpgrade` (internal/gateway)
- Cost: as for [runbook-03](bug-runbook-03.md)

A policy allowed reads if `audience` was not `family`. The undo restored an object without the edit that had set this tag, and everyone could read it.

**Cause.** Both protections enumerated forms of policies. The refusal looked only at `Deny` statements, and the empty alternative tag set satisfies a negated condition.

**Fix.** Every restored object has [unconfirmed tags](unconfirmed-tags.md), which do not depend on the form of the policy. Below cluster version 5, any condition on a tag needs `--accept-tags`.

**Independent test.** Under eight forms of policy, no restored object, copy or self-copy was public until its tags were set, with and without versioning.
