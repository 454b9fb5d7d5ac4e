package simulation

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

func (f bucketFixture) compactAfterReplication() {
	require.NoError(f.t, f.waitUntilReplicated())
	time.Sleep(pastLease)
	require.Value(f.operator.Compact(newRecoveryContext(f.t)))
	time.Sleep(pastLease)
}

// revertDataDirectories calls revertDisks, and removes the fragment files that the machines of site have deleted since the backup.
func (f bucketFixture) revertDataDirectories(site topology.Site, revertDisks func()) {
	currentPaths := map[*machine][]string{}
	for _, m := range f.listMachines(site) {
		currentPaths[m] = m.listFragmentFiles()
	}
	revertDisks()
	for _, m := range f.listMachines(site) {
		for _, path := range m.listFragmentFiles() {
			if !slices.Contains(currentPaths[m], path) {
				require.NoError(f.t, m.disk.Remove(path))
			}
		}
	}
}

func TestRestoreWithoutWriteOffKeepsRetainedCopiesOfARewrittenPack(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		restoreRetainedCopy := func(newKey string) error {
			_, err := f.admin.RestoreObject(newRecoveryContext(f.t), gateway.Restoration{Bucket: "simulation", Key: "key", Epoch: 1, NewKey: newKey})
			return err
		}
		heal := f.failOverWithUnshippedUpload("key")
		f.putResource("key", "", "")
		f.putResource("other", "", strings.Repeat("o", 8<<10))
		heal()
		require.NoError(f.t, f.waitUntilDrained())
		f.compactAfterReplication()
		revertDisks := f.backUpDisks(topology.ClusterA)

		f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodDelete, Key: "other", Query: "purge="}, http.StatusOK, "a purge")
		f.compactAfterReplication()
		require.NoError(f.t, restoreRetainedCopy("before"))
		f.revertDataDirectories(topology.ClusterA, revertDisks)
		f.startStoppedMachines()
		time.Sleep(pastLease)

		var violation error
		if _, err := f.operator.RestoreShards(newRecoveryContext(f.t), topology.ClusterA, nil, false); !errors.Is(err, control.ErrRetainedCopies) {
			require.NoError(f.t, err)
			require.Value(f.operator.WaitUntilRestored(newRecoveryContext(f.t), topology.ClusterA))
			if err := restoreRetainedCopy("after"); err != nil {
				violation = fmt.Errorf("the retained copy is lost after a restore with writeOff=false: %w", err)
			}
		}
		require.NoError(f.t, violation)
	})
}

// Cluster a made the delete before the failover, so only cluster b has the body of the held copy.
func TestRestoreWithoutWriteOffKeepsHeldCopiesOfARewrittenPack(t *testing.T) {
	runLastCopyTest(t, func(f versionFixture) {
		const a, b = topology.ClusterA, topology.ClusterB
		f.putResource("held", "", strings.Repeat("h", 8<<10))
		f.putResource("other", "", strings.Repeat("o", 8<<10))
		f.runFailback(func(site topology.Site) { f.deleteVersion(site, "held", "") }, func(topology.Site) {})
		require.Value(f.operator.Switchover(newRecoveryContext(f.t), a))
		f.compactAfterReplication()
		revertDisks := f.backUpDisks(b)
		f.requireStatus(a, s3client.Request{Method: http.MethodDelete, Key: "other", Query: "purge="}, http.StatusOK, "a purge")
		f.compactAfterReplication()
		f.revertDataDirectories(b, revertDisks)
		for _, m := range f.listMachines(b) {
			m.start()
		}
		time.Sleep(pastLease)

		if _, err := f.operator.RestoreShards(newRecoveryContext(f.t), b, nil, false); !errors.Is(err, control.ErrRetainedCopies) {
			f.t.Fatalf("the restore returned %v without a write-off, expected ErrRetainedCopies", err)
		}
		require.Value(f.operator.RestoreShards(newRecoveryContext(f.t), b, nil, true))
		if restored := require.Value(f.operator.WaitUntilRestored(newRecoveryContext(f.t), b)); restored.Clusters[b].LostHoldEpoch != 1 {
			f.t.Errorf("LostHoldEpoch is %d after the write-off, expected 1", restored.Clusters[b].LostHoldEpoch)
		}
	})
}
