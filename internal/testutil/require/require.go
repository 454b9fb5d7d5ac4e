// Package require ends a test at an unexpected error.
package require

// TestingT is the part of testing.TB and rapid.TB that NoError uses.
type TestingT interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// NoError fails t unless err is nil.
func NoError(t TestingT, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

// Value returns value, and panics unless err is nil. It takes the two results of a call directly.
func Value[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
