package bench

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

func TestWaitEndsWhenNodeFailsOrNothingShips(t *testing.T) {
	const faultTime, drainTime = 5 * time.Second, 10 * time.Minute
	node := topology.NewNodeID(topology.ClusterA, 1)
	stopNode := func(current *sample) { clear(current.cpuSeconds) }
	for name, test := range map[string]struct {
		applyFault       func(*sample)
		isPlanned        bool
		expectedError    string
		expectedDuration time.Duration
	}{
		"only bytes ship": {func(*sample) {}, false, "", drainTime},
		"planned stop":    {stopNode, true, "", drainTime},
		"crash":           {stopNode, false, "node a1 has not answered", faultTime + nodeSilenceTimeout},
		"restart":         {func(current *sample) { current.cpuSeconds[node] = 0 }, false, "node a1 has restarted", faultTime},
		"stall":           {func(current *sample) { current.remainingBytes[topology.ClusterA] = int64(drainTime - faultTime) }, false, "no backlog has shrunk", faultTime + stallTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, fail := context.WithCancelCause(t.Context())
				defer fail(nil)
				var watch nodeWatch
				start := time.Now()
				readSample := func(context.Context) (sample, error) {
					elapsed := time.Since(start)
					current := sample{isDrained: elapsed >= drainTime, cpuSeconds: map[topology.NodeID]float64{node: elapsed.Seconds()}}
					if current.remainingBytes[topology.ClusterA] = int64(drainTime - elapsed); elapsed >= faultTime {
						test.applyFault(&current)
					}
					return current, nil
				}
				m := startMonitor(ctx, readSample, func(current sample) {
					if err := watch.checkSample(current); err != nil {
						fail(err)
					}
				})
				defer m.stop()
				if test.isPlanned {
					time.AfterFunc(faultTime-time.Second, func() { time.AfterFunc(time.Second, watch.suspendWatch()) })
				}
				_, err := m.waitForSample(ctx, func(current sample) bool { return current.isDrained })
				if (err == nil) != (test.expectedError == "") || (err != nil && !strings.Contains(err.Error(), test.expectedError)) ||
					(time.Since(start)-test.expectedDuration).Abs() > time.Second {
					t.Errorf("the wait returned %v after %v, expected %q after %v", err, time.Since(start), test.expectedError, test.expectedDuration)
				}
			})
		})
	}
}
