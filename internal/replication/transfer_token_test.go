package replication

import (
	"testing"
	"time"
)

func TestTokenHasOneHolderWhileChunksAreRefused(t *testing.T) {
	var queue tokenQueue
	now := time.Now()
	for index, step := range []struct {
		delay    time.Duration
		request  tokenRequest
		expected tokenState
	}{
		{0, tokenRequest{ID: 1, HasRefusal: true}, tokenGranted},
		{0, tokenRequest{ID: 2}, tokenQueued},
		{0, tokenRequest{ID: 3}, tokenQueued},
		{0, tokenRequest{ID: 1, IsRelease: true}, tokenNotRequired},
		{0, tokenRequest{ID: 4}, tokenQueued},
		{tokenRequestTimeout, tokenRequest{ID: 3}, tokenQueued},
		{time.Second, tokenRequest{ID: 3}, tokenGranted}, // The holder has timed out.
		{tokenRequiredPeriod, tokenRequest{ID: 5}, tokenNotRequired},
	} {
		now = now.Add(step.delay)
		if state := queue.applyRequest(step.request, now); state != step.expected {
			t.Errorf("step %d, %+v, gave the state %d, expected %d", index, step.request, state, step.expected)
		}
	}
}
