package packstore

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// remoteWriter writes packs through the first node of a cluster to the others, as a builder of the other cluster does.
type remoteWriter struct {
	*testCluster
	mutex         sync.Mutex
	attemptCounts map[topology.NodeID]int
}

func startRemoteWriter(t *testing.T, targetCount, domainCount int) *remoteWriter {
	w := &remoteWriter{testCluster: startCluster(t, targetCount+1, domainCount), attemptCounts: map[topology.NodeID]int{}}
	for _, target := range w.nodes[1:] {
		w.network.SetDelay(w.nodes[0].id, target.id, 20*time.Millisecond)
		w.network.SetDelay(target.id, w.nodes[0].id, 20*time.Millisecond)
	}
	return w
}

func (w *remoteWriter) writeRemotePack(ctx context.Context, data []byte) (pack.Layout, error) {
	store := w.nodes[0]
	destination := RemoteDestination{Targets: require.Value(store.ListTargets()), BeginFragment: func(_ context.Context, node topology.NodeID) (PieceAdmitter, func(), error) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.attemptCounts[node]++
		return func(context.Context, int) (func(error), error) { return func(error) {}, nil }, func() {}, nil
	}}
	destination.Targets.nodes = destination.Targets.nodes[1:]
	w.mutex.Lock()
	id := w.reserveID()
	w.mutex.Unlock()
	return store.WriteRemote(scheduler.WithClass(ctx, scheduler.ClassDrain), id, data, &destination)
}

// requireCompletePack writes a pack, and checks its placement and its bytes.
func (w *remoteWriter) requireCompletePack(data []byte, timeout time.Duration) {
	start := time.Now()
	layout, err := w.writeRemotePack(w.t.Context(), data)
	if err == nil {
		err = w.nodes[0].ValidateLayout(&layout)
	}
	if elapsed := time.Since(start); err != nil || !layout.IsComplete() || elapsed >= timeout {
		w.t.Errorf("the pack lacks %d fragments after %v with the error %v, expected a complete pack within %v", layout.CountMissing(), elapsed, err, timeout)
	}
}

// takeAllGrants makes node grant nothing for streamTimeout.
func (w *remoteWriter) takeAllGrants(node *testNode) {
	require.NoError(w.t, w.nodes[0].requestGrant(w.t.Context(), node.id, &grantRequest{Pack: w.reserveID(), Class: scheduler.ClassDrain, Size: 1 << 30}))
}

func (w *remoteWriter) requireNoGrants() {
	time.Sleep(time.Second)
	for _, node := range w.nodes {
		node.grants.mutex.Lock()
		if count := len(node.grants.grants); count > 0 {
			w.t.Errorf("node %s holds %d grants or requests, expected none", node.id, count)
		}
		node.grants.mutex.Unlock()
	}
}

func TestRemoteWriteSendsALateFragmentToASpareNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, data := startRemoteWriter(t, 15, 5), newData(1<<20)
		slow := w.nodes[1]
		slow.delay.Store(int64(2 * time.Second))
		for range 12 {
			w.requireCompletePack(data, backgroundSlack)
		}
		if w.attemptCounts[slow.id] == 0 {
			t.Errorf("no fragment went to %s, so the test has checked nothing", slow.id)
		}
		layout := require.Value(w.writeRemotePack(t.Context(), data))
		w.requireRange(w.nodes[0], &layout, 0, data)
		w.requireNoGrants()
	})
}

func TestRemoteWriteSendsNoBytesToNodesThatGrantNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, data := startRemoteWriter(t, 15, 16), newData(1<<20)
		for _, busy := range w.nodes[1:6] {
			w.takeAllGrants(busy)
		}
		for range 8 {
			w.requireCompletePack(data, backgroundSlack)
		}
		if len(w.attemptCounts) != 10 {
			t.Errorf("the attempts by node are %v, expected only the 10 nodes that grant", w.attemptCounts)
		}
		time.Sleep(streamTimeout)
		w.requireNoGrants()
	})
}

func TestRemoteWriteLoadsEachNodeAtItsOwnRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writerCount, packsPerWriter, slowCount = 8, 12, 5
		w, data := startRemoteWriter(t, 20, 21), newData(1<<20)
		for _, slow := range w.nodes[1 : 1+slowCount] {
			slow.delay.Store(int64(time.Second))
		}
		var writers sync.WaitGroup
		for range writerCount {
			writers.Go(func() {
				for range packsPerWriter {
					w.requireCompletePack(data, time.Second)
				}
			})
		}
		writers.Wait()
		if slowAttempts, fastAttempts := w.attemptCounts[w.nodes[1].id], w.attemptCounts[w.nodes[20].id]; 3*slowAttempts > 2*fastAttempts {
			t.Errorf("a slow node had %d attempts and a fast one %d, expected at most two thirds as many", slowAttempts, fastAttempts)
		}
		w.requireNoGrants()
	})
}

func TestRemoteWriteLeavesOutOneNodeWithoutASpare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, data := startRemoteWriter(t, 5, 6), newData(1<<20)
		w.takeAllGrants(w.nodes[1])
		layout := require.Value(w.writeRemotePack(t.Context(), data))
		if err := w.nodes[0].ValidateLayout(&layout); err != nil || layout.CountMissing() != 1 {
			t.Errorf("the pack lacks %d fragments with the error %v, expected a valid one that lacks 1", layout.CountMissing(), err)
		}

		w.takeAllGrants(w.nodes[2])
		ctx, cancel := context.WithTimeout(t.Context(), streamTimeout/2)
		defer cancel()
		if layout, err := w.writeRemotePack(ctx, data); err == nil {
			t.Errorf("a pack of the code %s was written without %d fragments, expected it to wait for a grant", getCode(&layout), layout.CountMissing())
		}
		time.Sleep(streamTimeout)
		w.requireNoGrants()
	})
}

func TestRemoteWriteReplacesNodesThatAreDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, data := startRemoteWriter(t, 12, 13), newData(1<<20)
		for _, node := range w.nodes[1:5] { // The other eight need a narrower code.
			node.stop()
		}
		layout := require.Value(w.writeRemotePack(t.Context(), data))
		require.NoError(t, w.nodes[0].ValidateLayout(&layout))
		w.requireRange(w.nodes[0], &layout, 0, data)
	})
}
