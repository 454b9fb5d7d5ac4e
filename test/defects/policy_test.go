//go:build defects

package defects_test

import "testing"

func TestVirtualTimeTestsCatchDefectsOfLifecycleAndPolicies(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		patch
		packagePath, testName, expectedOutput string
	}{
		"expiry while an epoch is undrained": {patch{
			"internal/maintenance/lifecycle.go", "configuration.FindUndrainedKeys(bucket);", "(control.UndrainedKeys{});",
		}, "./test/simulation", "TestLifecycleWaitsForTheDrain", "the unshipped upload has status 404"},
		"unconditional expiry": {patch{
			"internal/shard/expiry.go", "Condition: &expiry.Condition, ", "",
		}, "./internal/maintenance", "TestExpirySparesWhatChangedAfterTheScan", "overwritten:marker"},
		"a purge ignores a Deny on part of its prefix": {patch{
			"internal/bucket/policy/policy.go", "matches = pattern.overlapsPrefix", "matches = pattern.matchesText",
		}, "./internal/bucket/policy", "TestDenyOnPartOfPrefixApplies", "expected Deny"},
		"an isolated node keeps its policies for good": {patch{
			"internal/control/controlrpc/staleness.go", "now.Before(s.catalogExpiresAt)", "!s.catalogExpiresAt.IsZero()",
		}, "./test/simulation", "TestIsolatedClusterStopsGrantingWhatAPolicyRevokes", "of the revoked key"},
	} {
		t.Run(name, func(t *testing.T) { test.requireTestFailure(t, test.packagePath, test.testName, test.expectedOutput) })
	}
}
