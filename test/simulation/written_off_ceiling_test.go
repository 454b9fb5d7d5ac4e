package simulation

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/chaos"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// Cluster a gets the offers of two private uploads, and cluster b is written off with their bodies.
func TestRebuiltClusterRefusesTheContentThatALostUploadReplaced(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeploymentWithSpares(t)
		d.newDriver(drawBodySize)
		f := bucketFixture{d, d.makeWorkloadOptions("", nil).Client}
		otherUser, _ := f.createUser("stranger")
		f.putResource("", "versioning=", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
		keys := []string{"shown", "hidden"}
		for _, key := range keys {
			f.sendPut(key, "", []byte("replaced"), publicACLHeader)
		}
		require.Value(f.operator.Switchover(t.Context(), topology.ClusterB))
		require.NoError(t, f.waitForStatus(chaos.CheckDrained))
		heal := f.cutRoutes(isBetweenClusters)
		for _, key := range keys {
			f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodPut, Key: key, Body: make([]byte, 16*object.ChunkSize)}, http.StatusOK, "the private upload")
		}
		require.Value(f.operator.Failover(t.Context(), topology.ClusterA))
		removal := s3client.Request{Method: http.MethodDelete, Key: "hidden", Query: "versionId=" + string(f.sendPut("hidden", "", []byte("later")).Header.Peek("x-amz-version-id"))}

		f.setLinkDelay(100 * time.Millisecond) // A body takes more round trips than a pull.
		heal()
		missingVersion := s3client.Request{Method: http.MethodHead, Key: "hidden", Query: "versionId=null"} // A read of it pulls the key's records.
		for deadline := time.Now().Add(recoveryTimeout); ; time.Sleep(10 * time.Millisecond) {
			response := f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodHead, Key: "shown"}, http.StatusOK, "the owner's read")
			if string(response.Header.Peek("x-epochstore-pulled")) == "incomplete" || time.Now().After(deadline) {
				break
			}
		}
		f.requireStatus(topology.ClusterA, missingVersion, http.StatusNotFound, "the pull")
		heal = f.cutRoutes(isBetweenClusters)
		otherUser.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodHead, Key: "shown"}, http.StatusForbidden, "a read before the rebuild")
		f.requireStatus(topology.ClusterA, removal, http.StatusServiceUnavailable, "the removal before the write-off")

		for _, m := range f.listMachines(topology.ClusterB) {
			m.stop(0)
		}
		heal()
		f.setLinkDelay(time.Millisecond)
		retired := f.rebuildStoppedStandby()
		f.config = new(*f.config) // Requests go to the first node of a cluster.
		f.config.Nodes = slices.DeleteFunc(slices.Clone(f.config.Nodes), func(node config.Node) bool {
			return slices.ContainsFunc(retired, func(m *machine) bool { return m.id == node.Name })
		})
		f.requireStatus(topology.ClusterA, removal, http.StatusNoContent, "the removal after the write-off")
		requireReads := func(expected int) {
			require.NoError(t, f.waitForStatus(chaos.CheckDrained))
			time.Sleep(15 * time.Second) // For the collection of tombstones.
			for _, site := range topology.Clusters {
				for _, key := range keys {
					f.requireContent(site, key, "replaced")
					otherUser.requireStatus(site, s3client.Request{Method: http.MethodHead, Key: key}, expected, "the other user's read of "+key)
				}
			}
		}
		requireReads(http.StatusForbidden)
		for _, key := range keys {
			f.sendPut(key, "acl=", nil, publicACLHeader)
		}
		requireReads(http.StatusOK)
	})
}
