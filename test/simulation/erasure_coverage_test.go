package simulation

import (
	"crypto/md5"
	"crypto/rand"
	"encoding/xml"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/chaos"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// endHoldPeriod advances every clock until a delete is no longer held. The drain's copies and its list of keys remain.
func (f *erasureFixture) endHoldPeriod() {
	require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
	runWithClockOffset(f.machines, control.HoldDuration)
	f.createClients(control.HoldDuration)
}

// loseRetainedPack leaves cluster a with a pack that nothing can heal, and whose manifest names a deleted object.
func (f *erasureFixture) loseRetainedPack() {
	deleted := f.putObject(rand.Text(), 1<<10)
	time.Sleep(time.Second) // It ships, so no drain log names it.
	heal := f.cutRoutes(isBetweenClusters)
	f.putObject("superseded", 1<<10)
	require.Value(f.operator.Failover(f.t.Context(), topology.ClusterB))
	f.putObject("superseded", 0)
	heal()
	require.NoError(f.t, f.waitUntilReplicated())
	f.endHoldPeriod()
	f.runCompact()
	for _, m := range f.listMachines(topology.ClusterA) {
		for _, path := range m.listFragmentFiles() {
			require.NoError(f.t, m.disk.Remove(path))
		}
	}
	f.traceKeys(f.listMachines(topology.ClusterA)[0], []tracedObject{deleted})
	f.traceObject(deleted, true)
	f.sendRequest(topology.ClusterB, s3client.Request{Method: http.MethodDelete, Key: deleted.name})
	f.requireTraces(true)
}

func TestCompactErasesDespiteUnreadablePack(t *testing.T) {
	runErasureTest(t, func(f *erasureFixture) {
		f.loseRetainedPack()
		f.runCompact()
		f.requireTraces(false)
	})
}

func TestErasureMeetsItsDeadlineDespiteUnreadablePack(t *testing.T) {
	runErasureTest(t, func(f *erasureFixture) {
		f.loseRetainedPack()
		require.Value(f.operator.Submit(f.t.Context(), control.ChangeSettings{ErasureDeadline: new(control.MinErasureDeadline)}))
		time.Sleep(control.MinErasureDeadline * 3 / 5)
		f.requireTraces(false)
	})
}

func TestCompactErasesPurgedKeysFromTheDrainLog(t *testing.T) {
	for name, isPurgedBeforeDrain := range map[string]bool{"before the drain": true, "after the drain": false} {
		t.Run(name, func(t *testing.T) {
			runErasureTest(t, func(f *erasureFixture) {
				prefix, heal := rand.Text()+"/", f.cutRoutes(isBetweenClusters)
				purge := s3client.Request{Method: http.MethodDelete, Key: prefix, Query: "purge="}
				f.traces["the purged prefix"] = []byte(prefix)
				f.putObject(prefix+"photo", 1<<10)
				f.putObject(prefix+"video", object.ChunkSize+1)
				f.putObject("other", 1<<10)
				require.Value(f.operator.Failover(f.t.Context(), topology.ClusterB))
				if isPurgedBeforeDrain {
					f.sendRequest(topology.ClusterB, purge)
				}
				f.requireTraces(true)
				heal()
				require.Value(f.admin.Verify(f.t.Context(), admin.VerifyOptions{}))
				if !isPurgedBeforeDrain {
					f.sendRequest(topology.ClusterB, purge)
				}
				f.runCompact()
				f.requireTraces(false)
			})
		})
	}
}

func TestCompactErasesOpenUploadOfDeletedBucket(t *testing.T) {
	runErasureTest(t, func(f *erasureFixture) {
		name, part := rand.Text(), []byte(rand.Text())
		f.traces["the name of the upload"], f.traces["its part"] = []byte(name), part
		var upload struct {
			ID string `xml:"UploadId"`
		}
		require.NoError(f.t, xml.Unmarshal(f.sendRequest(topology.ClusterA, s3client.Request{Method: http.MethodPost, Key: name, Query: "uploads="}), &upload))
		f.sendRequest(topology.ClusterA, s3client.Request{Method: http.MethodPut, Key: name, Query: "partNumber=1&uploadId=" + upload.ID, Body: part})
		f.requireTraces(true)
		f.sendRequest(topology.ClusterA, s3client.Request{Method: http.MethodDelete})
		for _, result := range require.Value(f.operator.Compact(f.t.Context())) {
			if result.LiveBytes > 0 {
				f.t.Errorf("the packs of cluster %s have %d live bytes, expected none", result.Cluster, result.LiveBytes)
			}
		}
		f.requireTraces(false)
	})
}

func TestCompactErasesNamesThatNoDrainListed(t *testing.T) {
	runErasureTest(t, func(f *erasureFixture) {
		shipped := f.putObject(rand.Text(), 1<<10)
		require.NoError(f.t, f.waitForStatus(checkPrimaryHasShipped))
		heal := f.cutRoutes(isBetweenClusters)
		for range 20 { // They fill the page of the dirty list that names shipped.
			f.putObject(rand.Text(), 1<<10)
		}
		require.Value(f.operator.Failover(f.t.Context(), topology.ClusterB))
		heal()
		require.NoError(f.t, f.waitUntilReplicated())
		f.endHoldPeriod()
		f.sendRequest(topology.ClusterB, s3client.Request{Method: http.MethodDelete, Key: shipped.name})
		f.traceObject(shipped, true)
		f.runCompact()
		f.requireTraces(false)
	})
}

func TestCompactErasesTagsThatABoundEditReplaced(t *testing.T) {
	runErasureTest(t, func(f *erasureFixture) {
		photo := f.putObject("photo", 1<<10)
		f.live, f.traces["the removed tag"] = []tracedObject{photo}, []byte(photo.tag)
		f.sendRequest(topology.ClusterA, s3client.Request{
			Method: http.MethodDelete, Key: photo.name, Query: "tagging=",
			Headers: []s3client.Header{{Name: "if-match", Value: fmt.Sprintf(`"%x"`, md5.Sum(photo.body))}},
		})
		f.runCompact()
		f.requireTraces(false)
	})
}
