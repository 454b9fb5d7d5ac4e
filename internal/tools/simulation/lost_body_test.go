package simulation

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/node"
	"github.com/epochstore/epochstore/internal/tools/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// putLostBodies uploads count objects to cluster a, and damages their bodies on every replica. The link must be cut.
func (f bucketFixture) putLostBodies(count int) {
	body, nodes := []byte("a body that every replica loses"), f.listMachines(topology.ClusterA)
	restartNodes := func(whileStopped func(*machine)) {
		for _, m := range nodes {
			require.NoError(f.t, m.process.node.Close())
			m.stop(100)
			whileStopped(m)
		}
		f.startStoppedMachines()
		time.Sleep(pastLease)
	}
	require.Value(f.operator.Submit(f.t.Context(), control.ChangeSettings{AutomaticFailover: new(false)}))
	f.config.PackAgeSeconds = 10 // The bodies stay in the log until they are damaged.
	restartNodes(func(*machine) {})
	for index := range count {
		f.putResource(fmt.Sprint("lost", index), "", string(body))
	}
	time.Sleep(time.Second)
	f.config.PackAgeSeconds = 1
	restartNodes(func(m *machine) {
		for _, path := range m.listFiles(node.LogDirectory, ".log") {
			data := require.Value(m.disk.UnsafeGetFileDataBuffer(path))
			for offset := bytes.Index(data, body); offset >= 0; offset = bytes.Index(data, body) {
				data[offset] ^= 0xff
			}
		}
	})
}

func TestLostBodiesDoNotStallThePackingOfOthers(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		const bodySize = 8 << 10
		f.cutRoutes(isBetweenClusters)
		f.putLostBodies(40)
		f.putResource("intact", "", string(make([]byte, bodySize)))
		time.Sleep(30 * time.Second)
		if packs := require.Value(f.admin.GetStatus(f.t.Context())).Clusters[topology.ClusterA].Packs; packs.LiveBytes != bodySize {
			f.t.Errorf("packs hold %d live bytes, expected the %d of the intact body", packs.LiveBytes, bodySize)
		}
	})
}

func TestLostBodyDoesNotBlockTheDeletionOfAnotherBucket(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.requireBucketStatus(topology.ClusterA, http.MethodPut, "empty", http.StatusOK)
		heal := f.cutRoutes(isBetweenClusters)
		f.putLostBodies(1)
		require.Value(f.operator.Failover(f.t.Context(), topology.ClusterB))
		heal()
		time.Sleep(30 * time.Second)
		f.requireBucketStatus(topology.ClusterB, http.MethodDelete, "empty", http.StatusNoContent)
		f.requireBucketStatus(topology.ClusterB, http.MethodDelete, "simulation", http.StatusServiceUnavailable)
		f.requireUndrainedEpoch()
	})
}

func TestLostBodyDoesNotBlockTheExpiryOfAnotherKey(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.putResource("lost0", "", "old")
		f.putResource("expired", "", "old")
		f.waitForEmptyBacklogs()
		f.requireObjectStatus("expired", http.StatusOK, "the replicated object")
		heal := f.cutRoutes(isBetweenClusters)
		f.putLostBodies(1)
		require.Value(f.operator.Failover(f.t.Context(), topology.ClusterB))
		f.setLifecycleRule("<Filter/><Expiration><Date>1999-01-01T00:00:00Z</Date></Expiration>")
		heal()
		time.Sleep(30 * time.Second)
		f.requireObjectStatus("expired", http.StatusNotFound, "the expired object")
		f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodHead, Key: "lost0"}, http.StatusOK, "the key of the lost body")
		f.requireUndrainedEpoch()
	})
}
