package simulation

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/node"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/faultinject"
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
		files := m.openDataFiles(m.disk)
		for _, path := range m.listFiles(node.LogDirectory, ".log") {
			data := require.Value(atomicfile.Read(files, path))
			for offset := bytes.Index(data, body); offset >= 0; offset = bytes.Index(data, body) {
				data[offset] ^= 0xff
				require.NoError(f.t, faultinject.FlipBits(files, path, offset, 0xff))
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

// forceFailoverWithLostBody forces cluster b after a restart on disks, which requests a complete copy.
// Cluster a then returns with one lost body, at which that copy stalls.
func (f bucketFixture) forceFailoverWithLostBody(disks clusterDisks, beforeReturn func()) {
	heal := f.cutRoutes(isBetweenClusters)
	f.putLostBodies(1)
	f.stopSites(topology.ClusterA, topology.Witness)
	f.restartMachines(topology.ClusterB, disks)
	f.forceFailover(topology.ClusterB)
	beforeReturn()
	heal()
	f.startStoppedMachines()
	time.Sleep(30 * time.Second)
	f.requireUndrainedEpoch()
}

func TestLostBodyInACompleteCopyBlocksOnlyItsOwnKey(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.requireBucketStatus(topology.ClusterA, http.MethodPut, "empty", http.StatusOK)
		f.putResource("lost0", "", "old")
		f.putResource("expired", "", "old")
		f.waitForEmptyBacklogs()
		time.Sleep(pastLease)
		f.forceFailoverWithLostBody(f.copyDisks(topology.ClusterB), func() {
			f.setLifecycleRule("<Filter/><Expiration><Date>1999-01-01T00:00:00Z</Date></Expiration>")
		})
		f.requireBucketStatus(topology.ClusterB, http.MethodDelete, "empty", http.StatusNoContent)
		f.requireObjectStatus("expired", http.StatusNotFound, "the expired object")
		f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodHead, Key: "lost0"}, http.StatusOK, "the key of the lost body")
	})
}

// Cluster b is forced on a backup with a version of "key" that cluster a has since deleted, and whose tombstone it has collected.
func TestLostBodyInACompleteCopyDoesNotBlockVersionedExpiry(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.putResource("", "versioning=", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
		putVersion := func(key string) (query string) {
			response := f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodPut, Key: key, Body: []byte("content")}, http.StatusOK, "a PUT")
			return "versionId=" + string(response.Header.Peek("x-amz-version-id"))
		}
		current, stale, due := putVersion("key"), putVersion("key"), putVersion("due")
		putVersion("due")
		f.waitForEmptyBacklogs()
		time.Sleep(pastLease)
		backup := f.copyDisks(topology.ClusterB)
		f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodDelete, Key: "key", Query: stale}, http.StatusNoContent, "a DELETE")
		f.waitForEmptyBacklogs()
		require.Value(f.operator.Compact(f.t.Context()))
		f.forceFailoverWithLostBody(backup, func() {
			f.setLifecycleRule("<Filter/><NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>")
		})
		runExpiry := func() {
			for _, offset := range []time.Duration{72 * time.Hour, 0} {
				for _, m := range f.machines {
					m.clockOffset.Store(int64(offset))
				}
				time.Sleep(expiryTimeout)
			}
			f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodGet, Key: "key", Query: current}, http.StatusOK, "the version beneath the stale one")
		}
		runExpiry()
		f.requireUndrainedEpoch() // The body has been unreadable for less than the repair delay.
		require.Value(f.operator.Submit(f.t.Context(), control.ChangeSettings{RepairDelay: new(time.Minute)}))
		f.waitForEmptyBacklogs()
		f.waitForProblem(problem.LostBodies, true)
		f.requireBodies(topology.ClusterB, map[string]string{"lost0": ""})
		runExpiry()

		listing := f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodGet, Query: "prefix=due&versions="}, http.StatusOK, "the listing")
		if bytes.Contains(listing.Body, []byte(due[len("versionId="):])) {
			f.t.Errorf("%s of the key \"due\" has not expired", due)
		}
	})
}

func TestContentThatALostBodyReplacesCanBeRestored(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.putResource("lost0", "", "old")
		f.waitForEmptyBacklogs()
		time.Sleep(pastLease)
		f.forceFailoverWithLostBody(f.copyDisks(topology.ClusterB), func() {})
		f.requireBodies(topology.ClusterB, map[string]string{"lost0": "old"})
		require.Value(f.operator.Submit(f.t.Context(), control.ChangeSettings{RepairDelay: new(30 * time.Second)}))
		f.waitForEmptyBacklogs()
		require.Value(f.admin.RestoreHeldCopy(f.t.Context(), gateway.Restoration{Bucket: "simulation", Key: "lost0", Epoch: 1, NewKey: "restored"}))
		f.requireBodies(topology.ClusterB, map[string]string{"lost0": "", "restored": "old"})
	})
}

// The operator changes no setting, and the disks return only after the epoch has drained.
func TestBodiesThatACompleteCopyOmittedArriveWhenTheirDisksReturn(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		require.Value(f.operator.Submit(f.t.Context(), control.ChangeSettings{AutomaticFailover: new(false)}))
		f.waitForEmptyBacklogs()
		time.Sleep(pastLease)
		disks, heal := f.copyDisks(topology.ClusterB), f.cutRoutes(isBetweenClusters)
		bodies := map[string]string{"inline": strings.Repeat("i", packedBodySize), "chunked": strings.Repeat("c", object.ChunkSize+1)}
		for key, body := range bodies {
			f.putResource(key, "", body)
		}
		time.Sleep(30 * time.Second) // The bodies move to packs.
		f.stopSites(topology.ClusterA, topology.Witness)
		f.restartMachines(topology.ClusterB, disks)
		f.forceFailover(topology.ClusterB)
		f.startStoppedMachines()
		sources := f.listMachines(topology.ClusterA)
		for _, m := range sources {
			m.failPackDisk(m.listPackDirectories()[0])
		}
		heal()
		time.Sleep(control.DefaultRepairDelay - time.Second)
		f.requireUndrainedEpoch()
		require.NoError(f.t, f.waitForStatus(func(status *admin.Status) error {
			if len(status.UndrainedEpochs) > 0 {
				return fmt.Errorf("the epochs %v are undrained", status.UndrainedEpochs)
			}
			return nil
		}))
		f.waitForProblem(problem.LostBodies, true)
		f.requireBodies(topology.ClusterB, map[string]string{"inline": "", "chunked": ""})

		for _, m := range sources {
			m.process.trap.Store(nil)
		}
		f.waitForProblem(problem.PacksUnreadable, false)
		f.waitForProblem(problem.LostBodies, false)
		f.cutRoutes(isBetweenClusters)
		f.requireBodies(topology.ClusterB, bodies)
	})
}

func TestLostBodyDoesNotKeepAnotherBucketRevived(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.requireBucketStatus(topology.ClusterA, http.MethodPut, "revived", http.StatusOK)
		require.Value(f.operator.Submit(f.t.Context(), control.ChangeSettings{AutomaticFailover: new(false)}))
		heal, startSites := f.forceFailoverPast(func() {
			f.requireBucketStatus(topology.ClusterA, http.MethodDelete, "revived", http.StatusNoContent)
			f.putLostBodies(1)
		})
		f.requireBucketStatus(topology.ClusterB, http.MethodHead, "revived", http.StatusOK)
		heal()
		startSites()
		time.Sleep(30 * time.Second)
		f.requireUndrainedEpoch()
		f.requireBucketStatus(topology.ClusterB, http.MethodHead, "revived", http.StatusNotFound)
	})
}
