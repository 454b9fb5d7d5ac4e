package simulation

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// wipeAndRestore restarts the cluster of wiped with their disks empty, and restores it without a write-off.
func (d *deployment) wipeAndRestore(wiped []*machine, stopped ...*machine) error {
	site := wiped[0].id.GetSite()
	time.Sleep(pastLease) // The nodes report their watermarks.
	wipeMachines(wiped)
	for _, m := range append(stopped, wiped...) {
		m.start()
	}
	if _, err := d.operator.RestoreShards(newRecoveryContext(d.t), site, nil, false); err != nil {
		return err
	}
	_, err := d.operator.WaitUntilRestored(newRecoveryContext(d.t), site)
	return err
}

func TestRestoreRefusesASourceWithoutAQuorum(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.putResource("key", "", "content")
		time.Sleep(pastLease)
		primary := f.listMachines(topology.ClusterA)
		wipeMachines(f.listMachines(topology.ClusterB)[1:])
		f.startStoppedMachines()
		time.Sleep(pastLease)
		for _, m := range primary[1:] {
			m.stop(0)
		}
		if _, err := f.operator.RestoreShards(newRecoveryContext(f.t), topology.ClusterB, nil, false); !errors.Is(err, operator.ErrIncompleteSource) {
			f.t.Errorf("RestoreShards returned %v, expected ErrIncompleteSource", err)
		}
	})
}

func TestRestoreRefusesOnlyTheShardWhoseSourceHasALostBody(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const shardCount = 2
		d := startDeployment(t, layout{nodeCount: 3, shardCount: shardCount, repairDelay: control.DefaultRepairDelay})
		d.newDriver(drawBodySize)
		f := bucketFixture{d, d.makeWorkloadOptions("", nil).Client}
		f.cutRoutes(isBetweenClusters)
		f.putLostBodies(1)
		f.waitForProblem(problem.LostBodies, true)
		wipeMachines(f.listMachines(topology.ClusterB)[1:])
		f.startStoppedMachines()
		time.Sleep(pastLease)
		refusedCount := 0
		for shard := range topology.ShardID(shardCount) {
			if _, err := f.operator.RestoreShards(newRecoveryContext(f.t), topology.ClusterB, []topology.ShardID{shard}, false); errors.Is(err, operator.ErrIncompleteSource) {
				refusedCount++
			} else {
				require.NoError(f.t, err)
			}
		}
		if refusedCount != 1 {
			f.t.Errorf("RestoreShards refused %d of %d shards, expected 1", refusedCount, shardCount)
		}
	})
}

func TestRestoreRefusesALostBodyAfterARestartOfItsSource(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.cutRoutes(isBetweenClusters)
		f.putLostBodies(1)
		f.waitForProblem(problem.LostBodies, true)
		wipeMachines(f.listMachines(topology.ClusterB)[1:])
		f.startStoppedMachines()
		time.Sleep(pastLease)
		for _, m := range f.listMachines(topology.ClusterA) {
			require.NoError(f.t, m.process.node.Close())
			m.stop(100)
		}
		f.startStoppedMachines()
		if _, err := f.operator.RestoreShards(newRecoveryContext(f.t), topology.ClusterB, nil, false); !errors.Is(err, operator.ErrIncompleteSource) {
			f.t.Errorf("RestoreShards returned %v, expected ErrIncompleteSource", err)
		}
	})
}

func TestRestoreRefusesAnUnreadablePackDuringAnElectionInItsSource(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		require.Value(f.operator.Submit(f.t.Context(), control.ChangeSettings{AutomaticFailover: new(false)}))
		f.putResource("key", "", strings.Repeat("k", packedBodySize))
		require.NoError(f.t, f.waitUntilReplicated())
		require.Value(f.operator.Compact(f.t.Context()))
		sources := f.listMachines(topology.ClusterA)
		for _, m := range sources {
			m.failPackDisk(m.listPackDirectories()[0])
		}
		f.waitForProblem(problem.PacksUnreadable, true)
		wipeMachines(f.listMachines(topology.ClusterB)[1:])
		f.startStoppedMachines()
		time.Sleep(pastLease)
		ctx, cancel := context.WithCancel(f.t.Context())
		var elections sync.WaitGroup
		elections.Go(func() {
			for index := 0; ctx.Err() == nil; index++ {
				heal := (&injector{deployment: f.deployment}).isolate([]*machine{sources[index%len(sources)]})
				time.Sleep(2 * time.Second)
				heal()
				time.Sleep(time.Second)
			}
		})
		_, err := f.operator.RestoreShards(newRecoveryContext(f.t), topology.ClusterB, nil, false)
		cancel()
		if elections.Wait(); !errors.Is(err, operator.ErrIncompleteSource) {
			f.t.Errorf("RestoreShards returned %v, expected ErrIncompleteSource", err)
		}
	})
}

func TestRestoreFromARestoredPeerKeepsCollectedDeletes(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		p := packTest{f.deployment, f.newDriver(drawBodySize), f.listMachines(topology.ClusterA)}
		p.expectSuccess(history.Put, 1)
		time.Sleep(pastLease)
		p.nodes[2].stop(0)
		time.Sleep(pastLease)
		p.driver.CloseIdleConnections()
		p.expectSuccess(history.Delete, 1)
		require.NoError(f.t, f.wipeAndRestore(f.listMachines(topology.ClusterB)))
		require.Value(f.operator.Failover(f.t.Context(), topology.ClusterB))
		require.NoError(f.t, f.wipeAndRestore(p.nodes[:2], p.nodes[2]))
		if result := require.Value(f.admin.Verify(f.t.Context(), admin.VerifyOptions{})); !result.Agree || result.Objects[topology.ClusterA] != 0 {
			f.t.Errorf("Verify returned %+v, expected no object", result)
		}
	})
}

// createRetainedCopy makes b the primary, and leaves a superseded upload under "ann/" on a.
func (f *erasureFixture) createRetainedCopy() {
	f.supersedeUpload("ann/" + rand.Text())
	require.NoError(f.t, f.checkRetainedCount(1))
}

// supersedeUpload uploads key to a, fails over before it ships, deletes it on b, and waits for the drain.
func (f *erasureFixture) supersedeUpload(key string) {
	heal := f.cutRoutes(isBetweenClusters)
	superseded := f.putObject(key, 1<<10)
	require.Value(f.operator.Failover(f.t.Context(), topology.ClusterB))
	f.sendRequest(topology.ClusterB, s3client.Request{Method: http.MethodDelete, Key: superseded.name})
	heal()
	require.Value(f.admin.Verify(f.t.Context(), admin.VerifyOptions{ShippingTimeout: recoveryTimeout}))
}

func (f *erasureFixture) checkRetainedCount(expected int) error {
	retainedCount := 0
	require.Value(f.admin.ListDrainedKeys(f.t.Context(), admin.DrainQuery{Epoch: 1}, func(key admin.DrainedKey) error {
		if key.IsRetained {
			retainedCount++
		}
		return nil
	}))
	if retainedCount != expected {
		return fmt.Errorf("epoch 1 has %d retained copies, expected %d", retainedCount, expected)
	}
	return nil
}

func TestRestoreWithoutWriteOffKeepsRetainedCopies(t *testing.T) {
	runErasureTest(t, func(f *erasureFixture) {
		f.createRetainedCopy()
		nodes := f.listMachines(topology.ClusterA)
		time.Sleep(pastLease)
		nodes[2].stop(0)
		require.NoError(f.t, f.wipeAndRestore(nodes[:2], nodes[2]))
		require.NoError(f.t, f.checkRetainedCount(1))
		if report := require.Value(f.admin.GetDrainReport(f.t.Context(), 1, 1)); report.SupersededObjects != 1 || len(report.LostShards) > 0 {
			f.t.Errorf("the report is %+v, expected the surviving replica's", report)
		}

		if err := f.wipeAndRestore(nodes); !errors.Is(err, control.ErrRetainedCopies) {
			f.t.Fatalf("the restore from empty disks returned %v, expected ErrRetainedCopies", err)
		}
		require.Value(f.operator.RestoreShards(newRecoveryContext(f.t), topology.ClusterA, nil, true))
		require.Value(f.operator.WaitUntilRestored(newRecoveryContext(f.t), topology.ClusterA))
		if report := require.Value(f.admin.GetDrainReport(f.t.Context(), 1, 1)); len(report.LostShards) == 0 {
			f.t.Errorf("the report is %+v, expected lost shards", report)
		}
	})
}

func TestExpiredCopiesOfABackupDoNotCountAsRetained(t *testing.T) {
	runErasureTest(t, func(f *erasureFixture) {
		f.supersedeUpload("key")
		time.Sleep(pastLease)
		backup := f.copyDisks(topology.ClusterA)
		require.Value(f.operator.Submit(f.t.Context(), control.ChangeSettings{Retention: new(time.Second)}))
		require.NoError(f.t, f.waitForStatus(func(*admin.Status) error {
			if counts := require.Value(f.operator.Refresh(f.t.Context())).Clusters[topology.ClusterA].CopyCounts; len(counts) > 0 {
				return fmt.Errorf("the shards retain %v copies, expected none", counts)
			}
			return nil
		}))
		require.Value(f.operator.Submit(f.t.Context(), control.ChangeSettings{Retention: new(control.DefaultRetention)}))
		require.Value(f.operator.Failover(f.t.Context(), topology.ClusterA))
		require.NoError(f.t, f.waitUntilReplicated())
		f.supersedeUpload("key")
		time.Sleep(pastLease)
		f.restartMachines(topology.ClusterA, backup)
		if _, err := f.operator.RestoreShards(newRecoveryContext(f.t), topology.ClusterA, nil, false); !errors.Is(err, control.ErrRetainedCopies) {
			f.t.Errorf("RestoreShards returned %v, expected ErrRetainedCopies", err)
		}
	})
}

func TestRestoreFromARestoredPeerRevivesNoPurgedCopy(t *testing.T) {
	runErasureTest(t, func(f *erasureFixture) {
		f.createRetainedCopy()
		time.Sleep(pastLease)
		nodes := f.listMachines(topology.ClusterA)
		nodes[2].stop(0)
		time.Sleep(pastLease)
		f.sendRequest(topology.ClusterB, s3client.Request{Method: http.MethodDelete, Key: "ann/", Query: "purge="})
		time.Sleep(10 * time.Second) // Both clusters collect the prefix tombstone.
		require.Value(f.operator.Failover(f.t.Context(), topology.ClusterA))
		require.NoError(f.t, f.wipeAndRestore(f.listMachines(topology.ClusterB)))
		require.Value(f.operator.Failover(f.t.Context(), topology.ClusterB))
		require.NoError(f.t, f.wipeAndRestore(nodes[:2], nodes[2]))
		require.NoError(f.t, f.checkRetainedCount(0))
	})
}
