package workload

import (
	"net/http"
	"testing"

	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/tools/history"
)

func TestRefusalOfAnUnsettledKeyIsAViolation(t *testing.T) {
	for cause, expected := range map[error]history.Outcome{
		gateway.ErrKeyUnsettled: history.Unexpected, gateway.ErrStrictUnsettled: history.Refused, gateway.ErrOverloaded: history.Refused,
	} {
		var e exchange
		e.response.Header.SetStatusCode(http.StatusServiceUnavailable)
		e.response.Body = []byte("<Error><Code>SlowDown</Code><Message>" + cause.Error() + "</Message></Error>")
		if outcome := e.classifyReply(history.ReplaceHeaders); outcome != expected {
			t.Errorf("a 503 with the message %q has the outcome %q, expected %q", cause, outcome, expected)
		}
	}
}

func TestPreconditionFailureOfAnUnconditionalSelfCopyIsAViolation(t *testing.T) {
	for kind, expected := range map[history.Kind]history.Outcome{history.ReplaceHeaders: history.Unexpected, history.BoundReplaceHeaders: history.Refused} {
		var e exchange
		e.response.Header.SetStatusCode(http.StatusPreconditionFailed)
		if outcome := e.classifyReply(kind); outcome != expected {
			t.Errorf("a 412 of %v has the outcome %q, expected %q", kind, outcome, expected)
		}
	}
}
