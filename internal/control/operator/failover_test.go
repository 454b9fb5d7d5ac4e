package operator

import (
	"slices"
	"testing"
	"time"
)

func TestSwitchoverStartsOnceLagSettles(t *testing.T) {
	for name, test := range map[string]struct {
		milliseconds  []time.Duration
		expectedIndex int
	}{
		"short link":      {[]time.Duration{50}, 0},
		"falling backlog": {[]time.Duration{9000, 2400, 1800, 1200, 800, 500, 300}, 6},
		"long link":       {[]time.Duration{5000, 900, 850, 950, 900}, 4},
		"unsteady link":   {[]time.Duration{900, 900, 900, 4000, 900, 900}, -1},
		"growing backlog": {[]time.Duration{1500, 2000, 2600, 3400, 4400}, -1},
	} {
		var trend lagTrend
		index := slices.IndexFunc(test.milliseconds, func(lag time.Duration) bool { return trend.addSample(lag * time.Millisecond) })
		if index != test.expectedIndex {
			t.Errorf("%s: the switchover starts at sample %d, expected %d", name, index, test.expectedIndex)
		}
	}
}
