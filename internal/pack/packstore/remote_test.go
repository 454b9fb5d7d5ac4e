package packstore

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestValidateLayoutRefusesAnUnsafePlacement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 5, 5)
		written, store := c.writePack(newData(1<<20), pack.QuorumStrength), c.nodes[0]
		waitForReports()
		for name, test := range map[string]struct {
			change  func(*pack.Layout)
			isValid bool
		}{
			"unchanged":                 {func(*pack.Layout) {}, true},
			"one fragment missing":      {func(l *pack.Layout) { l.Fragments[0] = pack.Fragment{} }, true},
			"two fragments missing":     {func(l *pack.Layout) { l.Fragments[0], l.Fragments[1] = pack.Fragment{}, pack.Fragment{} }, false},
			"two fragments on one node": {func(l *pack.Layout) { l.Fragments[0] = l.Fragments[1] }, false},
			"an unknown disk":           {func(l *pack.Layout) { l.Fragments[0].Disk++ }, false},
			"one parity fragment":       {func(l *pack.Layout) { l.DataCount++ }, false},
			"cells too small":           {func(l *pack.Layout) { l.CellSize /= 2 }, false},
		} {
			layout := *written
			layout.Fragments = slices.Clone(layout.Fragments)
			test.change(&layout)
			if err := store.ValidateLayout(&layout); (err == nil) != test.isValid {
				t.Errorf("%s: the error is %v, expected the layout to be valid: %t", name, err, test.isValid)
			}
		}
		c.members.RetiringDisks = []topology.DiskID{written.Fragments[2].Disk}
		store.SetMembers(c.members)
		if store.ValidateLayout(written) == nil {
			t.Error("a layout with a retiring disk is valid")
		}
	})
}

func TestReadVerifiedFindsAWrongParityFragment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, data := startCluster(t, 5, 5), newData(1<<20)
		layout, store := c.writePack(data, pack.FullStrength), c.nodes[0]
		if read := require.Value(store.ReadVerified(t.Context(), layout)); !bytes.Equal(read, data) {
			t.Fatal("the bytes of an intact pack differ")
		}
		// The file has valid checksums, as after a builder's fault.
		index := len(layout.Fragments) - 1
		layout.Fragments[index].Reservation++
		layout.Fragments[index].Disk = require.Value(store.sendFragment(t.Context(), candidate{node: c.getHolder(layout, index).id}, layout.GetFragmentID(index),
			make([]byte, layout.CellSize), nil, nil, func() bool { return false }, (&distribution{store: store.Store}).beginFragment))
		if _, err := store.ReadVerified(t.Context(), layout); !errors.Is(err, ErrParityMismatch) {
			t.Errorf("the error is %v, expected %v", err, ErrParityMismatch)
		}
	})
}

// writeRemotePack writes through the first node to the others, and returns the nodes of all attempts too.
func (c *testCluster) writeRemotePack(data []byte) (layout pack.Layout, attemptedNodes []topology.NodeID) {
	store, attempts := c.nodes[0], make(chan topology.NodeID, len(c.nodes))
	destination := RemoteDestination{Targets: require.Value(store.ListTargets()), BeginFragment: func(ctx context.Context, node topology.NodeID) (PieceAdmitter, func(), error) {
		attempts <- node
		return (&distribution{store: store.Store}).beginFragment(ctx, node)
	}}
	destination.Targets.nodes = destination.Targets.nodes[1:]
	layout = require.Value(store.WriteRemote(scheduler.WithClass(c.t.Context(), scheduler.ClassDrain), c.reserveID(), data, &destination))
	for len(attempts) > 0 {
		attemptedNodes = append(attemptedNodes, <-attempts)
	}
	return layout, attemptedNodes
}

func TestRemoteWriteSendsALateFragmentToASpareNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, data, hedgedCount := startCluster(t, 16, 5), newData(1<<20), 0
		slow := c.nodes[1]
		slow.delay.Store(int64(2 * time.Second))
		for range 12 {
			start := time.Now()
			layout, attemptedNodes := c.writeRemotePack(data)
			if elapsed := time.Since(start); !layout.IsComplete() || elapsed >= backgroundSlack {
				t.Errorf("the pack lacks %d fragments after %v, expected none within %v", layout.CountMissing(), elapsed, backgroundSlack)
			}
			if slices.Contains(attemptedNodes, slow.id) {
				hedgedCount++
			}
			c.requireRange(c.nodes[0], &layout, 0, data)
		}
		if hedgedCount == 0 {
			t.Errorf("no fragment went to %s, so the test has checked nothing", slow.id)
		}
	})
}

func TestRemoteWriteAvoidsANodeThatAnotherWriterHasFilled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, data := startCluster(t, 16, 5), newData(1<<20)
		busy, other := c.nodes[1], c.nodes[2]
		busy.writeDelay.Store(int64(20 * time.Second))
		go other.sendFragment(t.Context(), candidate{node: busy.id}, pack.FragmentID{Pack: c.reserveID()}, data, nil, nil, //nolint:errcheck // The end of the test cancels it.
			func() bool { return false }, (&distribution{store: other.Store}).beginFragment)
		time.Sleep(19 * time.Second)
		c.writeRemotePack(data) // Its probes inform the following writes.
		for range 8 {
			if _, attemptedNodes := c.writeRemotePack(data); slices.Contains(attemptedNodes, busy.id) {
				t.Fatalf("a fragment went to %s, expected only nodes without a write delay", busy.id)
			}
		}
	})
}
