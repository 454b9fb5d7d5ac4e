package chaos

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/tools/history"
)

// makeUpdate returns an update on a drained primary that occupies one time slot.
func makeUpdate(slot int, expected, value uint64, outcome history.Outcome) update {
	return update{
		expected: expected, value: value, outcome: outcome, isRejected: outcome == history.Refused,
		start: time.Duration(2 * slot), end: time.Duration(2*slot + 1),
		version: object.Version{Epoch: 1, Sequence: uint64(slot)}, readEpoch: 1, writeEpoch: 1,
	}
}

func TestCheckUpdates(t *testing.T) {
	first := makeUpdate(1, 0, 1, history.Succeeded)
	duringDrain := makeUpdate(2, 0, 2, history.Succeeded)
	duringDrain.version.Epoch, duringDrain.readEpoch, duringDrain.writeEpoch = 2, 0, 0
	for name, test := range map[string]struct {
		updates        []update
		violationCount int
	}{
		"chain":                       {[]update{first, makeUpdate(2, 1, 0, history.Succeeded), makeUpdate(3, 0, 3, history.Succeeded)}, 0},
		"chain through unknown write": {[]update{first, makeUpdate(2, 1, 2, history.Unknown), makeUpdate(3, 2, 3, history.Succeeded)}, 0},
		"loser of a race":             {[]update{first, makeUpdate(1, 0, 2, history.Refused)}, 0},
		"lag during a drain":          {[]update{first, duringDrain}, 0},
		"two winners":                 {[]update{first, makeUpdate(2, 0, 2, history.Succeeded)}, 1},
		"rejection without cause":     {[]update{first, makeUpdate(2, 1, 2, history.Refused)}, 1},
		"refused value is read":       {[]update{first, makeUpdate(1, 0, 2, history.Refused), makeUpdate(3, 2, 3, history.Unknown)}, 1},
	} {
		if violations := checkUpdates(test.updates); len(violations) != test.violationCount {
			t.Errorf("%s: violations are %q, expected %d", name, violations, test.violationCount)
		}
	}
}
