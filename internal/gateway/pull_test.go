package gateway

import (
	"testing"

	"github.com/epochstore/epochstore/internal/shard/shardrpc"
)

func TestSkippedPullMakesAnotherPullIncomplete(t *testing.T) {
	for _, test := range []struct {
		first, second           shardrpc.PullResult
		hasPulled, isIncomplete bool
	}{
		{shardrpc.PullNone, shardrpc.PullMerged, true, false},
		{shardrpc.PullSkipped, shardrpc.PullNone, false, false},
		{shardrpc.PullSkipped, shardrpc.PullMerged, true, true},
		{shardrpc.PullIncomplete, shardrpc.PullSkipped, true, true},
	} {
		bucket := Bucket{Pulls: new(PullRecorder)}
		bucket.recordPull(test.first)
		bucket.recordPull(test.second)
		if hasPulled, isIncomplete := bucket.Pulls.HasPulled(), bucket.Pulls.IsIncomplete(); hasPulled != test.hasPulled || isIncomplete != test.isIncomplete {
			t.Errorf("HasPulled is %t and IsIncomplete is %t, expected %+v", hasPulled, isIncomplete, test)
		}
	}
}
