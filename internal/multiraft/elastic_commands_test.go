package multiraft

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

const testApplyTime = 2 * time.Millisecond

func prepareElasticGate(gate *elasticGate) {
	gate.initialize()
	for range 100 {
		gate.observeApplyTime(testApplyTime)
	}
}

func TestElasticCommandsTakeHalfOfTheApplierBesideUsers(t *testing.T) {
	const commandCount = 200
	for class, expected := range map[scheduler.Class]time.Duration{scheduler.ClassDrain: 2 * commandCount * testApplyTime, scheduler.ClassUrgent: 2 * commandCount * testApplyTime, scheduler.ClassIngest: 0} {
		synctest.Test(t, func(t *testing.T) {
			var gate elasticGate
			prepareElasticGate(&gate)
			admission, start := scheduler.New(), time.Now()
			admission.ObserveUserRequest()
			for range commandCount {
				release, err := gate.admitCommand(scheduler.WithClass(t.Context(), class), admission)
				require.NoError(t, err)
				release()
			}
			if elapsed := time.Since(start); (elapsed - expected).Abs() > expected/10 {
				t.Errorf("%v: the commands were admitted in %v, expected %v", class, elapsed, expected)
			}
		})
	}
}

func TestBurstOfBackgroundCommandsBeginsWithOneCommand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := Group{id: ControlGroup, host: new(Host), leaderTerm: 1, lastSliceAt: time.Now().Add(-time.Second)}
		prepareElasticGate(&group.elastic)
		for range maxElasticCommands {
			_, _, err := group.enqueueProposal(proposal{data: make([]byte, minBackgroundSliceBytes), class: scheduler.ClassDrain})
			require.NoError(t, err)
		}
		if slice := group.takeBackgroundSliceLocked(0); len(slice) != 1 {
			t.Errorf("the first slice has %d commands, expected 1", len(slice))
		}
	})
}

func TestBackgroundSliceGrowsWithTheTimeSinceThePreviousOne(t *testing.T) {
	for elapsed, expectedCount := range map[time.Duration]int{time.Millisecond: 1, 13 * time.Millisecond: 3, time.Second: 4} {
		synctest.Test(t, func(t *testing.T) {
			group := Group{lastSliceAt: time.Now().Add(-elapsed)}
			prepareElasticGate(&group.elastic)
			for range maxElasticCommands {
				group.background.Push(scheduler.ClassDrain, proposal{data: make([]byte, minBackgroundSliceBytes), class: scheduler.ClassDrain})
			}
			if slice := group.takeBackgroundSliceLocked(0); len(slice) != expectedCount {
				t.Errorf("the slice after %v has %d commands, expected %d", elapsed, len(slice), expectedCount)
			}
		})
	}
}

func TestUrgentCommandsDoNotSaturateASlowApplier(t *testing.T) {
	const senderCount, writeCount, applyTime, maxLatency = 64, 100, maxSliceApplyTime, 100 * time.Millisecond
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.verify(threeNodes...)
		group, admission := c.getGroup(node0), c.getHost(node0).options.Scheduler
		getListMachine(group).backgroundApplyTime.Store(int64(applyTime))
		admission.ObserveUserRequest()
		var senders sync.WaitGroup
		defer senders.Wait()
		ctx, cancel := context.WithCancel(scheduler.WithClass(c.t.Context(), scheduler.ClassUrgent))
		defer cancel()
		for range senderCount {
			senders.Go(func() {
				for err := error(nil); err == nil; {
					_, err = group.Commit(ctx, AnyTerm, make([]byte, minBackgroundSliceBytes))
				}
			})
		}
		var totalLatency time.Duration
		for range writeCount {
			time.Sleep(10 * time.Millisecond)
			admission.ObserveUserRequest()
			start := time.Now()
			c.check(<-c.proposeAsync(group, 100))
			totalLatency += time.Since(start)
		}
		c.t.Logf("the mean write latency is %v", totalLatency/writeCount)
		if totalLatency/writeCount > maxLatency {
			c.t.Errorf("the mean write latency exceeds %v", maxLatency)
		}
	})
}
