package faultinject

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

const siteA, siteB = topology.ClusterA, topology.ClusterB

// fixture is a connection from a to b, whose faults are set through a second mapping of the table.
type fixture struct {
	supervisor       *Table
	dialer           Network
	target           topology.Node
	dialed, accepted net.Conn
}

func newFixture(t *testing.T) fixture {
	t.Helper()
	path := filepath.Join(t.TempDir(), "faults")
	supervisor, err := OpenTable(path)
	require.NoError(t, err)
	table, err := OpenTable(path)
	require.NoError(t, err)
	listener, err := Network{table, topology.NewNodeID(siteB, 0)}.Listen("127.0.0.1:0")
	require.NoError(t, err)
	f := fixture{supervisor: supervisor, dialer: Network{table, topology.NewNodeID(siteA, 0)}}
	f.target = topology.Node{ID: topology.NewNodeID(siteB, 0), PeerAddress: listener.Addr().String()}
	f.dialed, err = f.dialer.Dial(t.Context(), f.target)
	require.NoError(t, err)
	f.accepted, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = errors.Join(f.dialed.Close(), f.accepted.Close(), listener.Close()) })
	return f
}

func requireDelivery(t *testing.T, from, to net.Conn, data []byte) {
	t.Helper()
	_, err := from.Write(data)
	require.NoError(t, err)
	received := make([]byte, len(data))
	_, err = io.ReadFull(to, received)
	require.NoError(t, err)
	if !bytes.Equal(received, data) {
		t.Fatal("the received bytes differ from the written ones")
	}
}

func TestOneWayCutDiscardsOneDirection(t *testing.T) {
	f := newFixture(t)
	requireDelivery(t, f.accepted, f.dialed, []byte("before"))
	f.supervisor.Cut(siteB, siteA)
	_, err := f.accepted.Write([]byte("discarded"))
	require.NoError(t, err)
	requireDelivery(t, f.dialed, f.accepted, []byte("other direction"))

	ctx, cancel := context.WithTimeout(t.Context(), 3*pollInterval)
	defer cancel()
	if _, err := f.dialer.Dial(ctx, f.target); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("Dial across a cut = %v, expected a timeout", err)
	}

	f.supervisor.Heal()
	if received, err := io.ReadAll(f.dialed); err != nil || len(received) > 0 {
		t.Errorf("after the cut, ReadAll = %q, %v; expected the end of the stream", received, err)
	}
}

func TestDelayAndRateGiveLowerBoundOnDelivery(t *testing.T) {
	f := newFixture(t)
	f.supervisor.SetDelay(siteA, siteB, 30*time.Millisecond)
	f.supervisor.SetRate(siteA, siteB, 1_000_000)
	startedAt := time.Now()
	requireDelivery(t, f.dialed, f.accepted, bytes.Repeat([]byte("0123456789"), 5000))
	if elapsed := time.Since(startedAt); elapsed < 79*time.Millisecond {
		t.Errorf("50 kB arrived after %v, expected 50 ms of transmission and 30 ms of delay", elapsed)
	}
}

func TestClockOffsetAppliesToOneSite(t *testing.T) {
	f := newFixture(t)
	f.supervisor.SetClockOffset(siteA, -48*time.Hour)
	if offset := f.dialer.Table.GetTime(siteB).Sub(f.dialer.Table.GetTime(siteA)).Round(time.Hour); offset != 48*time.Hour {
		t.Errorf("b is %v ahead of a, expected 48h", offset)
	}
}
