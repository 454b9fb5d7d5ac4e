package knownbug

import (
	"errors"
	"testing"
)

type outcomeRecorder struct{ hasFailed, isSkipped bool }

func (*outcomeRecorder) Helper()                 {}
func (r *outcomeRecorder) Fatalf(string, ...any) { r.hasFailed = true }
func (r *outcomeRecorder) Skipf(string, ...any)  { r.isSkipped = true }

func TestExpectedFailureFailsOnlyOnceTheBugIsGone(t *testing.T) {
	for violation, expected := range map[error]outcomeRecorder{
		errors.New("the object is lost"): {isSkipped: true},
		nil:                              {hasFailed: true},
	} {
		var actual outcomeRecorder
		if ExpectFailure(&actual, "example", violation); actual != expected {
			t.Errorf("violation=%v gave %+v, expected %+v", violation, actual, expected)
		}
	}
}
