package packstore

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/epochstore/epochstore/internal/pack"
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
