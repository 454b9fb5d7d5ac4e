package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/tools/require"
)

func TestSteadyFlowSpreadsBurstsOnlyForUsersAndFollowsAnyRate(t *testing.T) {
	for name, test := range map[string]struct {
		hasUsers                 bool
		byteCount                int64
		minDuration, maxDuration time.Duration
	}{
		"a video":         {true, 24 << 20, 450 * time.Millisecond, 550 * time.Millisecond},
		"a long backlog":  {true, 4 << 30, 5 * time.Second, 15 * time.Second},
		"an idle cluster": {false, 4 << 30, 0, 10 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := startScheduler(t, nil)
			time.Sleep(userIdleTimeout)
			observeUsers := func() {
				if test.hasUsers {
					s.ObserveRequest(ownCluster, RequestLarge, time.Millisecond)
				}
			}
			observeUsers()
			time.Sleep(2 * reportInterval)
			ctx, path, start := s.WithSteadyFlow(WithClass(t.Context(), ClassIngest)), s.NewPath(peerCluster), time.Now()
			for range test.byteCount / minIngestWindow {
				observeUsers()
				require.Value(path.Acquire(ctx, minIngestWindow)).Cancel()
			}
			if elapsed := time.Since(start); elapsed < test.minDuration || elapsed > test.maxDuration {
				t.Errorf("%s took %v, expected %v to %v", name, elapsed, test.minDuration, test.maxDuration)
			}
		})
	}
}
