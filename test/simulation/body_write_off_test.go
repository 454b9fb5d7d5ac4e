package simulation

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// requireBodies reads keys from a running node of site. An empty expected body stands for a server error.
func (f bucketFixture) requireBodies(site topology.Site, bodies map[string]string) {
	f.t.Helper()
	member := require.Value(f.operator.Refresh(f.t.Context())).ListNodeIDs(site)[0]
	client := require.Value(s3client.New(f.config.GetEndpoints(site)[member.GetIndex()], f.client))
	defer client.CloseIdleConnections()
	for key, expected := range bodies {
		var response s3client.Response
		require.NoError(f.t, client.Do(&s3client.Request{Method: http.MethodGet, Bucket: "simulation", Key: key}, &response))
		if status := response.Header.StatusCode(); (expected == "" && status < http.StatusInternalServerError) || (expected != "" && string(response.Body) != expected) {
			f.t.Errorf("a GET of %s on cluster %s has status %d and body %.200q, expected %.20q", key, site, status, response.Body, expected)
		}
	}
}

func (f bucketFixture) requireUnreadableCount(expected int) {
	f.t.Helper()
	result := require.Value(f.admin.Verify(f.t.Context(), admin.VerifyOptions{Bodies: true, ShippingTimeout: recoveryTimeout}))
	if result.DifferenceCount != 0 || result.UnshippedShardCount != 0 || result.Bodies.UnreadableCount != int64(expected) {
		f.t.Fatalf("Verify returned %+v and %+v, expected equal records and %d unreadable objects", result, result.Bodies, expected)
	}
}

func TestPlaceholdersAreCountedAndRepairedWithoutARead(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeploymentWithSpares(t)
		d.newDriver(drawBodySize)
		f, sources := bucketFixture{d, d.makeWorkloadOptions("", nil).Client}, d.listMachines(topology.ClusterA)
		require.Value(f.operator.Submit(t.Context(), control.ChangeSettings{AutomaticFailover: new(false)}))
		bodies := map[string]string{"inline": strings.Repeat("i", packedBodySize), "chunked": strings.Repeat("c", object.ChunkSize+1)}
		for key, body := range bodies {
			f.putResource(key, "", body)
		}
		require.NoError(t, f.waitUntilReplicated())
		require.Value(f.operator.Compact(t.Context()))
		for _, m := range sources {
			m.failPackDisk(m.listPackDirectories()[0])
		}
		f.putResource("zeros", "", string(make([]byte, packedBodySize))) // It matches its checksum, so it is not lost.
		f.waitForProblem(problem.PacksUnreadable, true)
		time.Sleep(pastLease)
		waitForLostCount := func(expected int) {
			require.NoError(t, f.waitForStatus(func(status *admin.Status) error {
				for _, node := range status.Nodes {
					if node.ID.GetSite() == topology.ClusterB && (node.LostBodies != expected || node.CorruptBodies != 0) {
						return fmt.Errorf("node %s has %d lost bodies and %d found by reads, expected %d and 0", node.ID, node.LostBodies, node.CorruptBodies, expected)
					}
				}
				return nil
			}))
		}

		f.config.PackAgeSeconds = 3600 // The packer of the new nodes reads no body.
		f.rebuildStoppedStandby()
		waitForLostCount(3) // One inline body and two chunks.
		for _, m := range sources {
			m.process.trap.Store(nil)
		}
		waitForLostCount(0)
		f.cutRoutes(isBetweenClusters)
		f.requireBodies(topology.ClusterB, bodies)
	})
}

func TestWriteOffCopiesObjectsWithoutTheirUnreadableBodies(t *testing.T) {
	for name, test := range map[string]struct {
		target    topology.Site
		startCopy func(bucketFixture)
	}{
		"rebuild": {topology.ClusterB, func(f bucketFixture) { f.rebuildStoppedStandby() }},
		"restore of the primary": {topology.ClusterA, func(f bucketFixture) {
			machines := f.listMachines(topology.ClusterA)
			wipeMachines(machines)
			for _, m := range machines {
				m.start()
			}
			_, err := f.operator.RestoreShards(newRecoveryContext(f.t), topology.ClusterA, nil, true)
			requireErrorText(f.t, err, "--write-off=replicas,bodies")
			require.Value(f.operator.RestoreShards(newRecoveryContext(f.t), topology.ClusterA, nil, true, operator.LossOfReplicas, operator.LossOfBodies))
			require.Value(f.operator.WaitUntilRestored(newRecoveryContext(f.t), topology.ClusterA))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				d := startDeploymentWithSpares(t)
				d.newDriver(drawBodySize)
				f, sources := bucketFixture{d, d.makeWorkloadOptions("", nil).Client}, d.listMachines(test.target.GetPeer())
				require.Value(f.operator.Submit(t.Context(), control.ChangeSettings{AutomaticFailover: new(false)}))
				f.putResource("", "versioning=", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
				packed := map[string]string{"inline": strings.Repeat("i", packedBodySize), "chunked": strings.Repeat("c", object.ChunkSize+1)}
				for key, body := range packed {
					f.putResource(key, "", "noncurrent")
					f.putResource(key, "", body)
				}
				require.NoError(t, f.waitUntilReplicated())
				require.Value(f.operator.Compact(t.Context()))
				for _, m := range sources {
					m.failPackDisk(m.listPackDirectories()[0])
				}
				f.putResource("logged", "", "content")
				f.waitForProblem(problem.PacksUnreadable, true)
				time.Sleep(pastLease)

				test.startCopy(f)
				time.Sleep(pastLease)
				f.requireBodies(test.target, map[string]string{"logged": "content", "inline": "", "chunked": ""})
				f.requireUnreadableCount(len(topology.Clusters) * len(packed))

				for _, m := range sources {
					m.process.trap.Store(nil)
				}
				f.waitForProblem(problem.PacksUnreadable, false)
				f.waitForProblem(problem.LostBodies, false)
				f.requireUnreadableCount(0)
				f.cutRoutes(isBetweenClusters)
				f.requireBodies(test.target, packed)
			})
		})
	}
}
