// Package knownbug marks the test of an open bug as expected to fail.
package knownbug

// TestingT is the part of testing.TB that ExpectFailure uses.
type TestingT interface {
	Helper()
	Fatalf(format string, arguments ...any)
	Skipf(format string, arguments ...any)
}

// ExpectFailure ends the test of the bug that journal/README.md lists as id. violation describes the
// promise that the test saw broken. If it is nil, the bug is gone and the test fails.
func ExpectFailure(t TestingT, id string, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatalf("known bug %s did not occur: assert the correct behaviour instead, and remove the bug from docs/known-issues.md", id)
		return
	}
	t.Skipf("expected failure, known bug %s: %v", id, violation)
}
