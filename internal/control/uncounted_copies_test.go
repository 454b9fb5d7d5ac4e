package control

import (
	"errors"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestRecentDrainCountsAsRetainedCopiesBeforeTheyAreCounted(t *testing.T) {
	s := newTestState(t)
	s.failOver(b)
	s.expectResult(RecordShipped{Cluster: a, Through: 1}, nil)
	const previousVersion = release.VersionKeyUnits - 1
	for name, test := range map[string]struct {
		version  release.ClusterVersion
		site     topology.Site
		shipped  object.Version
		age      time.Duration
		expected error
	}{
		"empty replica":           {previousVersion, a, object.Version{}, time.Hour, ErrRetainedCopies},
		"replica after the drain": {previousVersion, a, object.Epoch(1).GetEndVersion(), time.Hour, nil},
		"expired copies":          {previousVersion, a, object.Version{}, DefaultRetention, nil},
		"other cluster":           {previousVersion, b, object.Version{}, time.Hour, nil},
		"counted copies":          {release.VersionKeyUnits, a, object.Version{}, time.Hour, nil},
	} {
		s.ClusterVersion = test.version
		if err := s.CheckUncountedCopies(test.site, test.shipped, s.Epochs[0].DrainedAt.Add(test.age)); !errors.Is(err, test.expected) {
			t.Errorf("%s: CheckUncountedCopies returned %v, expected %v", name, err, test.expected)
		}
	}
}
