package control

import (
	"errors"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestHeldCopiesNeedAWriteOffUntilTheyExpire(t *testing.T) {
	s := newTestState(t)
	s.failOver(b)
	s.expectResult(RecordShipped{Cluster: a, Through: 1}, nil)
	drainedAt, position := s.Epochs[0].DrainedAt, HoldPosition{Epoch: 1, Sequence: 5}
	expiredAt := drainedAt.Add(DefaultRetention + time.Second)

	s.ClusterVersion = release.VersionSettledKeys
	if held, expired := s.CheckUnrecordedHolds(a, drainedAt), s.CheckUnrecordedHolds(a, expiredAt); !errors.Is(held, ErrRetainedCopies) || expired != nil {
		t.Errorf("CheckUnrecordedHolds returned %v before the expiry and %v after it, expected ErrRetainedCopies and nil", held, expired)
	}

	s.ClusterVersion = release.VersionRecoveryRules
	for description, test := range map[string]struct {
		seed     HoldPosition
		now      time.Time
		expected error
	}{
		"empty seed":     {HoldPosition{}, drainedAt, ErrRetainedCopies},
		"old seed":       {HoldPosition{Epoch: 1, Sequence: 4}, drainedAt, ErrRetainedCopies},
		"current seed":   {position, drainedAt, nil},
		"expired copies": {HoldPosition{}, expiredAt, nil},
	} {
		s.expectResult(RecordHeldCopies{Cluster: a, Shards: []ShardHoldPosition{{Incarnation: 1, Position: position}}}, nil)
		if err := s.revertHeldCopies(a, 0, test.seed, false, test.now); !errors.Is(err, test.expected) {
			t.Errorf("%s: revertHeldCopies returned %v, expected %v", description, err, test.expected)
		}
	}
}

func TestOldPrimaryNeedsNoWriteOffWhileItsPeerHasEveryHeldCopy(t *testing.T) {
	s := newTestState(t)
	s.failOver(b)
	s.expectResult(RecordShipped{Cluster: a, Through: 1}, nil)
	s.ClusterVersion = release.VersionRecoveryRules
	expectRevert := func(description string, site topology.Site, epoch object.Epoch, hasPeerEvicted bool, expected error) {
		s.Clusters[site].setHoldPosition(0, HoldPosition{Epoch: epoch, Sequence: 5})
		s.Clusters[site.GetPeer()].setHoldPosition(0, HoldPosition{Epoch: epoch, Sequence: 5, HasEvicted: hasPeerEvicted})
		if err := s.revertHeldCopies(site, 0, HoldPosition{}, false, s.Epochs[0].DrainedAt); !errors.Is(err, expected) {
			t.Errorf("%s: revertHeldCopies returned %v, expected %v", description, err, expected)
		}
	}
	expectRevert("old primary", a, 1, false, nil)
	expectRevert("eviction on the peer", a, 1, true, ErrRetainedCopies)
	expectRevert("new primary", b, 1, false, ErrRetainedCopies)
	s.failOver(a)
	s.expectResult(RecordShipped{Cluster: b, Through: 2}, nil)
	expectRevert("first old primary after a second failover", a, 1, false, ErrRetainedCopies)
	expectRevert("second old primary", b, 2, false, ErrRetainedCopies)
}
