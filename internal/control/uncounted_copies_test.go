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
	drainedAt, epochEnd := s.Epochs[0].DrainedAt, object.Epoch(1).GetEndVersion()
	expectCheck := func(description string, site topology.Site, shipped object.Version, age time.Duration, expected error) {
		if err := s.CheckUncountedCopies(site, shipped, drainedAt.Add(age)); !errors.Is(err, expected) {
			t.Errorf("%s: CheckUncountedCopies returned %v, expected %v", description, err, expected)
		}
	}
	s.ClusterVersion = release.VersionKeyUnits - 1
	expectCheck("empty replica", a, object.Version{}, time.Hour, ErrRetainedCopies)
	expectCheck("replica after the drain", a, epochEnd, time.Hour, nil)
	expectCheck("expired copies", a, object.Version{}, DefaultRetention, nil)
	expectCheck("other cluster", b, object.Version{}, time.Hour, nil)

	s.ClusterVersion = release.VersionKeyUnits
	s.expectResult(RecordRetainedCopies{Cluster: a}, nil)
	expectCheck("incomplete count", a, object.Version{}, time.Hour, ErrRetainedCopies)

	s.Epochs[0].State, s.Epochs[0].DrainedAt = EpochAbandoned, time.Time{}
	expectCheck("abandoned epoch", a, object.Version{}, DefaultRetention, ErrRetainedCopies)
	expectCheck("replica after the abandoned epoch", a, epochEnd, time.Hour, nil)

	s.expectResult(RecordRetainedCopies{Cluster: a, IsComplete: true}, nil)
	expectCheck("complete count", a, object.Version{}, time.Hour, nil)
}
