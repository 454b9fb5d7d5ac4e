package simulation

import (
	"crypto/rand"
	"net/http"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestRestoreFromOldReplicaRevivesNoPurgedRetainedCopy(t *testing.T) {
	runErasureTest(t, func(f *erasureFixture) {
		const a, b = topology.ClusterA, topology.ClusterB
		heal := f.cutRoutes(isBetweenClusters)
		purged, retained := f.putObject("ann/"+rand.Text(), 1<<10), f.putObject("bob/"+rand.Text(), 1<<10)
		_, err := f.operator.Failover(f.t.Context(), b)
		require.NoError(f.t, err)
		for _, o := range []tracedObject{purged, retained} {
			f.sendRequest(b, s3client.Request{Method: http.MethodDelete, Key: o.name})
		}
		heal()
		require.NoError(f.t, f.waitUntilReplicated())
		f.runCompact()

		nodes := f.listMachines(a)
		nodes[0].stop(0)
		time.Sleep(pastLease)
		f.sendRequest(b, s3client.Request{Method: http.MethodDelete, Key: "ann/", Query: "purge="})
		time.Sleep(10 * time.Second) // Both clusters collect the prefix tombstone.
		for _, m := range nodes[1:] {
			m.stop(0)
			m.disk = vfs.NewCrashableMem()
		}
		for _, m := range nodes {
			m.start()
		}
		_, err = f.operator.RestoreShards(newRecoveryContext(f.t), a, nil, false)
		require.NoError(f.t, err)
		_, err = f.operator.WaitUntilRestored(newRecoveryContext(f.t), a)
		require.NoError(f.t, err)
		require.NoError(f.t, f.waitUntilReplicated())

		f.runCompact()
		f.traceObject(purged, false) // The drain log keeps the name.
		f.requireTraces(false)
		clear(f.traces)
		f.traceObject(retained, true)
		f.requireTraces(true)
	})
}
