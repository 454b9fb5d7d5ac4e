package control

import (
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

func addHours(hours int) time.Time { return time.Unix(1e9, 0).Add(time.Duration(hours) * time.Hour) }

func TestHoldPeriodLastsFromAFailoverUntilADayAfterItsDrain(t *testing.T) {
	drained := EpochRecord{Epoch: 1, State: EpochDrained, DrainedAt: addHours(10)}
	failover := EpochRecord{Epoch: 2, Reason: ReasonFailover, ActivatedAt: addHours(0)}
	forced := EpochRecord{Epoch: 1026, Reason: ReasonForced, ActivatedAt: addHours(0)}
	for name, test := range map[string]struct {
		configuration Configuration
		hour          int
		expected      object.Epoch
	}{
		"undrained":          {Configuration{Epochs: []EpochRecord{{Epoch: 1, State: EpochUndrained}, failover}}, 1000, 1},
		"within a day":       {Configuration{Epochs: []EpochRecord{drained, failover}}, 33, 1},
		"after a day":        {Configuration{Epochs: []EpochRecord{drained, failover}}, 34, 0},
		"short retention":    {Configuration{Epochs: []EpochRecord{drained, failover}, Settings: Settings{Retention: time.Hour}}, 11, 0},
		"abandoned":          {Configuration{Epochs: []EpochRecord{{Epoch: 1, State: EpochAbandoned, AbandonedAt: addHours(10)}, failover}}, 33, 1},
		"switchover":         {Configuration{Epochs: []EpochRecord{drained, {Epoch: 2, Reason: ReasonSwitchover}}}, 10, 0},
		"later switchover":   {Configuration{Epochs: []EpochRecord{drained, failover, {Epoch: 3, Reason: ReasonSwitchover}}}, 33, 1},
		"same cluster":       {Configuration{Epochs: []EpochRecord{{Epoch: 1, State: EpochUndrained}, {Epoch: 3, Reason: ReasonRestore}}}, 0, 0},
		"skipped":            {Configuration{Epochs: []EpochRecord{drained, {Epoch: 2, Reason: ReasonSkipped, State: EpochUndrained}, forced}}, 1000, 1025},
		"pending failover":   {Configuration{Epoch: 1, Epochs: []EpochRecord{{Epoch: 1}}, Pending: &failover}, 0, 1},
		"pending switchover": {Configuration{Epoch: 1, Epochs: []EpochRecord{{Epoch: 1}}, Pending: &EpochRecord{Epoch: 2, Reason: ReasonSwitchover}}, 0, 0},
	} {
		test.configuration.ClusterVersion = release.VersionSettledKeys
		if epoch := test.configuration.GetHoldEpoch(addHours(test.hour)); epoch != test.expected {
			t.Errorf("%s: the hold epoch is %d, expected %d", name, epoch, test.expected)
		}
		test.configuration.ClusterVersion = release.VersionKeyUnits
		if epoch := test.configuration.GetHoldEpoch(addHours(test.hour)); epoch != 0 {
			t.Errorf("%s: the hold epoch is %d at cluster version 3, expected 0", name, epoch)
		}
	}
}

func TestHoldPeriodIncludesOnlyTheFailoversThatOverlapIt(t *testing.T) {
	configuration := Configuration{Epoch: 6, DrainedThrough: 5, Epochs: []EpochRecord{
		{Epoch: 1, State: EpochDrained, DrainedAt: addHours(1)},
		{Epoch: 2, Reason: ReasonFailover, ActivatedAt: addHours(0), State: EpochDrained, DrainedAt: addHours(21)},
		{Epoch: 3, Reason: ReasonAutomatic, ActivatedAt: addHours(20), State: EpochDrained, DrainedAt: addHours(30)},
		{Epoch: 5, Reason: ReasonAborted, ActivatedAt: addHours(30), State: EpochDrained, DrainedAt: addHours(41)},
		{Epoch: 6, Reason: ReasonFailover, ActivatedAt: addHours(40), State: EpochActive},
	}}
	for epoch, expected := range map[object.Epoch][]object.Epoch{1: {1, 2}, 2: {2, 5}, 3: nil, 5: {5}, 6: nil} {
		var epochs []object.Epoch
		for _, period := range SelectHoldPeriods(configuration.Epochs, epoch) {
			epochs = append(epochs, period.Epoch)
		}
		if !slices.Equal(epochs, expected) {
			t.Errorf("epoch %d selects the periods of %v, expected %v", epoch, epochs, expected)
		}
	}
	for epoch, expected := range map[object.Epoch]bool{1: true, 2: false, 3: true, 6: false} {
		if hasExpired := configuration.HasHoldExpired(epoch, addHours(10).Add(DefaultRetention)); hasExpired != expected {
			t.Errorf("HasHoldExpired(%d) is %t, expected %t", epoch, hasExpired, expected)
		}
	}
}
