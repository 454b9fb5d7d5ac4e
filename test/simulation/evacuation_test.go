package simulation

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

func (d *deployment) beginRemoval(machines ...*machine) (ids []topology.NodeID) {
	for _, m := range machines {
		m.isLeaving.Store(true)
		ids = append(ids, m.id)
	}
	require.NoError(d.t, d.operator.ChangeNodes(newRecoveryContext(d.t), nil, ids))
	return ids
}

// beginStalledUpload returns when all fragments of an upload but those on slow are durable. The returned function lets it end.
func (p packTest) beginStalledUpload(key uint32, slow []*machine) (finish func() history.Operation) {
	released := make(chan struct{})
	for _, m := range slow {
		process := m.process
		process.trap.Store(new(func(operation errorfs.Op) error {
			if isFragmentSync(operation) {
				select {
				case <-released:
				case <-process.crashed:
				}
			}
			return nil
		}))
	}
	var upload history.Operation
	var running sync.WaitGroup
	running.Go(func() {
		upload = p.driver.Execute(workload.Request{Kind: history.Put, Key: key, Cluster: topology.ClusterA})
	})
	time.Sleep(100 * time.Millisecond)
	return func() history.Operation {
		close(released)
		running.Wait()
		return upload
	}
}

func TestEvacuationDoesNotWaitForAnAbandonedFragment(t *testing.T) {
	runPackTest(t, layout{nodeCount: 4}, func(t *testing.T, p packTest) {
		time.Sleep(pastLease) // The control group lists the disks.
		finish := p.beginStalledUpload(1, p.nodes[:3])
		p.nodes[0].stop(0)
		finish()
		p.nodes[0].start()
		p.waitForFragmentCount(p.nodes[3], 1)
		_, err := p.operator.WaitUntilNodesEvacuated(newRecoveryContext(t), p.beginRemoval(p.nodes[3]), false)
		require.NoError(t, err)
	})
}

func TestUploadInFlightDoesNotCommitToRetiredDisks(t *testing.T) {
	runPackTest(t, layout{nodeCount: 6, diskCount: 1}, func(t *testing.T, p packTest) {
		time.Sleep(pastLease)
		finish, leaving := p.beginStalledUpload(1, p.nodes[:3]), p.nodes[3:]
		for _, m := range leaving {
			m.unmountPackDisk()
		}
		require.Value(p.operator.WaitUntilNodesEvacuated(newRecoveryContext(t), p.beginRemoval(leaving...), false))
		if upload := finish(); upload.IsAcknowledgedWrite() {
			p.expectSuccess(history.Get, 1)
		}
		p.expectSuccess(history.Put, 1)
	})
}

func TestEvacuationReportsAFragmentThatNoNodeCanTake(t *testing.T) {
	runPackTest(t, layout{nodeCount: 6}, func(t *testing.T, p packTest) {
		p.expectSuccess(history.Put, 1)
		time.Sleep(pastLease)
		for _, m := range p.nodes[3:] {
			require.Value(m.disk.UnsafeGetFileDataBuffer(m.listFragmentFiles()[0]))[0] ^= 0xff
		}
		require.Value(p.operator.ScrubDisks(t.Context(), nil))
		p.waitForPacks(topology.ClusterA, func(packs *admin.PackStatus) bool { return packs.UnreadablePacks == 1 })
		removed := p.beginRemoval(p.nodes[3:]...)
		if _, err := p.operator.WaitUntilNodesEvacuated(newRecoveryContext(t), removed, false); !errors.Is(err, operator.ErrEvacuationBlocked) {
			t.Fatalf("WaitUntilNodesEvacuated = %v, expected ErrEvacuationBlocked", err)
		}
		if count, err := p.operator.WaitUntilNodesEvacuated(newRecoveryContext(t), removed, true); count != 3 || err != nil {
			t.Errorf("the write-off returned %d and %v, expected 3 fragments", count, err)
		}
	})
}
