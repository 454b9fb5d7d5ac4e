package simulation

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/placement"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/testutil/knownbug"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/chaos"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// standbyReplacement prepares a procedure that discards every replica of cluster b, and returns its command.
type standbyReplacement func(f versionFixture) replacementCommand

type replacementCommand func(writeOff bool, kinds ...operator.LossKind) error

// prepareRebuild stops cluster b with intact disks.
func prepareRebuild(f versionFixture) replacementCommand {
	for _, m := range f.listMachines(topology.ClusterB) {
		m.stop(0)
	}
	successors := (&procedureRun{injector: &injector{deployment: f.deployment}}).startSpares(topology.ClusterB, placement.ReplicaCount)
	return func(writeOff bool, kinds ...operator.LossKind) error {
		return f.operator.Rebuild(newRecoveryContext(f.t), topology.ClusterB, successors, writeOff, kinds...)
	}
}

// prepareShardRestore stops one node of cluster b with an intact disk, and starts the others on empty ones.
func prepareShardRestore(f versionFixture) replacementCommand {
	nodes := f.listMachines(topology.ClusterB)
	nodes[0].stop(0)
	wipeMachines(nodes[1:])
	for _, m := range nodes[1:] {
		m.start()
	}
	return func(writeOff bool, kinds ...operator.LossKind) error {
		_, err := f.operator.RestoreShards(newRecoveryContext(f.t), topology.ClusterB, nil, writeOff, kinds...)
		return err
	}
}

func runLastCopyTest(t *testing.T, test func(versionFixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeploymentWithSpares(t)
		d.newDriver(drawBodySize)
		require.Value(d.operator.Submit(t.Context(), control.ChangeSettings{AutomaticFailover: new(false)}))
		test(versionFixture{bucketFixture: bucketFixture{d, d.makeWorkloadOptions("", nil).Client}})
	})
}

func runWithEachReplacement(t *testing.T, test func(versionFixture, standbyReplacement)) {
	for name, prepare := range map[string]standbyReplacement{"rebuild": prepareRebuild, "shard restore": prepareShardRestore} {
		t.Run(name, func(t *testing.T) { runLastCopyTest(t, func(f versionFixture) { test(f, prepare) }) })
	}
}

// Cluster a made the delete before the failover, so only cluster b holds a copy.
func TestLossOfHeldCopiesNeedsAWriteOff(t *testing.T) {
	runWithEachReplacement(t, func(f versionFixture, prepare standbyReplacement) {
		f.putResource("held", "", "content")
		f.runFailback(func(a topology.Site) { f.deleteVersion(a, "held", "") }, func(topology.Site) {})
		require.Value(f.operator.Switchover(newRecoveryContext(f.t), topology.ClusterA))
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		time.Sleep(pastLease) // The nodes report their watermarks.
		replace := prepare(f)
		if err := replace(false); !errors.Is(err, control.ErrRetainedCopies) {
			f.t.Fatalf("the command returned %v without a write-off, expected ErrRetainedCopies", err)
		}
		require.NoError(f.t, replace(true))
		require.Value(f.operator.WaitUntil(newRecoveryContext(f.t), func(c *control.Configuration) bool {
			return !c.Clusters[topology.ClusterB].Rebuilding && len(c.Clusters[topology.ClusterB].ListRestoringShards()) == 0
		}))
		summary := require.Value(f.admin.UndoRemovals(f.t.Context(), firstEpochUndo, func(admin.UndoneKey) error { return nil }))
		if !slices.Equal(summary.WrittenOffClusters, []topology.Site{topology.ClusterB}) {
			f.t.Errorf("the undo gave %+v, expected the write-off of cluster b", summary)
		}
	})
}

// corruptPrimaryFragments damages every fragment of cluster a, and reads none through a node.
func (f versionFixture) corruptPrimaryFragments() {
	for _, m := range f.listMachines(topology.ClusterA) {
		for _, path := range m.listFragmentFiles() {
			file, first := require.Value(m.disk.OpenReadWrite(path, "")), make([]byte, 1)
			require.Value(file.ReadAt(first, 0))
			require.Value(file.WriteAt([]byte{^first[0]}, 0))
			require.NoError(f.t, file.Close())
		}
	}
}

// putShippedPack stores an object in a pack of both clusters, and returns its body.
func (f versionFixture) putShippedPack() string {
	body := strings.Repeat("x", object.ChunkSize+1)
	f.putResource("photo", "", body)
	require.NoError(f.t, f.waitUntilReplicated())
	time.Sleep(pastLease)
	return body
}

func TestUndetectedDamageOfTheSourceNeedsAWriteOff(t *testing.T) {
	runWithEachReplacement(t, func(f versionFixture, prepare standbyReplacement) {
		f.putShippedPack()
		replace := prepare(f)
		f.corruptPrimaryFragments()
		if err := replace(false); !errors.Is(err, operator.ErrIncompleteSource) {
			f.t.Fatalf("the command returned %v, expected ErrIncompleteSource", err)
		}
	})
}

// The primary's fragments are intact when the command reads them, and are damaged before the copy reaches them.
func TestRetiredClusterSuppliesABodyThatThePrimaryLosesDuringTheRebuild(t *testing.T) {
	runLastCopyTest(t, func(f versionFixture) {
		body, retired := f.putShippedPack(), f.listMachines(topology.ClusterB)
		rebuild := prepareRebuild(f)
		heal := f.cutRoutes(isBetweenClusters)
		require.NoError(f.t, rebuild(false))
		f.corruptPrimaryFragments()
		heal()
		for _, m := range retired {
			m.isLeaving.Store(true)
			m.start()
		}
		time.Sleep(pastLease)
		var violation error
		if response := f.sendToNode(0, s3client.Request{Method: http.MethodGet, Key: "photo"}); string(response.Body) != body {
			violation = errors.New("the object is unreadable, although the disks of the retired nodes have it")
		}
		knownbug.ExpectFailure(f.t, "K-2-late", violation)
	})
}
