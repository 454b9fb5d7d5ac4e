package simulation

import (
	"crypto/rand"
	"net/http"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// setPackDiskSpace gives the pack disks of cluster a availableBytes, and its logs ample space.
func (f *erasureFixture) setPackDiskSpace(availableBytes uint64) {
	for _, m := range f.listMachines(topology.ClusterA) {
		m.logAvailableBytes.Store(diskBytes / 2)
		m.setAvailableBytes(availableBytes)
	}
}

func TestCompactErasesWhileThePackDisksAreFull(t *testing.T) {
	runErasureTest(t, func(f *erasureFixture) {
		f.setPackDiskSpace(0)
		time.Sleep(10 * time.Second) // The nodes measure their disks.
		live, deleted := f.putObject(rand.Text(), 3<<10), f.putObject(rand.Text(), 3<<10)
		f.traceObject(deleted, true)
		f.traces["a body in the log"] = deleted.body[:32]
		f.sendRequest(topology.ClusterA, s3client.Request{Method: http.MethodDelete, Key: deleted.name})
		f.requireTraces(true)
		f.runCompact()
		f.live = []tracedObject{live}
		f.requireTraces(false)
	})
}

func TestCompactWaitsForSpaceToRewriteAPack(t *testing.T) {
	runErasureTest(t, func(f *erasureFixture) {
		f.putObject("live", 3<<10)
		f.putObject("deleted", 3<<10)
		f.runCompact()
		f.setPackDiskSpace(0)
		time.Sleep(10 * time.Second)
		f.sendRequest(topology.ClusterA, s3client.Request{Method: http.MethodDelete, Key: "deleted"})
		if _, err := f.operator.Compact(f.t.Context()); err == nil {
			f.t.Error("Compact returned nil although no rewrite fits, expected an error")
		}
		defer time.AfterFunc(10*time.Second, func() { f.setPackDiskSpace(diskBytes / 2) }).Stop()
		for _, result := range require.Value(f.operator.Compact(f.t.Context())) {
			if result.BodyBytes != result.LiveBytes {
				f.t.Errorf("Compact returned %+v, expected no dead bytes", result)
			}
		}
	})
}
