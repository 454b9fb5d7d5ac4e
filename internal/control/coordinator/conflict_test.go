package coordinator

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestReversedSwitchoverFails(t *testing.T) {
	runTest(t, control.InitialOptions{}, func(t *testing.T, d *deployment) {
		outcome := make(chan error, 1)
		go func() {
			_, err := d.Switchover(t.Context(), b)
			outcome <- err
		}()
		d.waitUntil("cluster b is the primary", func(c *control.Configuration) bool { return c.GetPrimary() == b })
		time.Sleep(time.Second) // Cluster b has its leases, and cluster a still forwards.
		_, err := d.Switchover(t.Context(), a)
		require.NoError(t, err)
		if err := <-outcome; !errors.Is(err, control.ErrConflict) {
			t.Errorf("the reversed switchover returned %v, expected ErrConflict", err)
		}
	})
}

func TestInterruptedSwitchoverSaysThatThePrimaryMayHaveChanged(t *testing.T) {
	runTest(t, control.InitialOptions{}, func(t *testing.T, d *deployment) {
		ctx, cancel := context.WithCancel(t.Context())
		outcome := make(chan error, 1)
		go func() {
			_, err := d.Switchover(ctx, b)
			outcome <- err
		}()
		d.waitUntil("cluster b is the primary", func(c *control.Configuration) bool { return c.GetPrimary() == b })
		time.Sleep(time.Second) // Cluster a still forwards.
		cancel()
		if err := <-outcome; err == nil || !strings.Contains(err.Error(), "cluster b may be the primary") {
			t.Errorf("the interrupted switchover returned %v, expected an error that names the new primary", err)
		}
	})
}

func TestLeavingNodeCannotBeAdded(t *testing.T) {
	runTest(t, control.InitialOptions{}, func(t *testing.T, d *deployment) {
		leaving, replaced := topology.NewNodeID(a, 2), topology.NewNodeID(b, 2)
		if err := d.ChangeNodes(t.Context(), d.describeNodes(replaced), []topology.NodeID{replaced}); !errors.Is(err, control.ErrInvalid) {
			t.Errorf("replacing node %s with itself returned %v, expected ErrInvalid", replaced, err)
		}
		require.NoError(t, d.ChangeNodes(t.Context(), nil, []topology.NodeID{leaving}))
		if err := d.ChangeNodes(t.Context(), d.describeNodes(leaving), []topology.NodeID{replaced}); !errors.Is(err, control.ErrConflict) {
			t.Errorf("adding node %s returned %v, expected ErrConflict", leaving, err)
		}
		if retired := d.waitUntilSettled().Retired; !slices.Equal(retired, []topology.NodeID{leaving}) {
			t.Errorf("nodes %v are retired, expected only %s", retired, leaving)
		}
	})
}
