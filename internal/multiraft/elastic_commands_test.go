package multiraft

import (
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
	for class, expected := range map[scheduler.Class]time.Duration{scheduler.ClassDrain: 2 * commandCount * testApplyTime, scheduler.ClassIngest: 0} {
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
