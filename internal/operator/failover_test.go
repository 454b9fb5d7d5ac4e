package operator

import (
	"slices"
	"testing"
	"time"
)

func TestSwitchoverStartsOnceLagSettles(t *testing.T) {
	for name, test := range map[string]struct {
		milliseconds  []int
		expectedIndex int
	}{
		"short link":      {[]int{50}, 0},
		"falling backlog": {[]int{9000, 2400, 1800, 1200, 800, 500, 300}, 6},
		"long link":       {[]int{5000, 900, 850, 950, 900}, 4},
		"unsteady link":   {[]int{900, 900, 900, 4000, 900, 900}, -1},
		"growing backlog": {[]int{1500, 2000, 2600, 3400, 4400}, -1},
	} {
		var trend lagTrend
		index := slices.IndexFunc(test.milliseconds, func(lag int) bool { return trend.addSample(time.Duration(lag) * time.Millisecond) })
		if index != test.expectedIndex {
			t.Errorf("%s: the switchover starts at sample %d, expected %d", name, index, test.expectedIndex)
		}
	}
}
