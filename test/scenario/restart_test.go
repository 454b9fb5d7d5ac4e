package scenario

import (
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

const writerCount = 4

// startWriters overwrites and reads back one key for each writer through endpoint, without retries.
// stop fails the test if any request has failed, and returns the final state of the keys.
func (f *fixture) startWriters(endpoint string) (stop func() map[string]objectState) {
	client := f.NewClient(endpoint)
	var mutex sync.Mutex
	acknowledged := map[string]objectState{}
	var stops []func() error
	for writer := range writerCount {
		key, writeCount := fmt.Sprint("writer", writer), 0
		stops = append(stops, runInBackground(f.t, func() error {
			writeCount++
			body := fmt.Sprint(writeCount)
			written, err := client.PutObject(f.t.Context(), bucket, key, strings.NewReader(body), int64(len(body)), minio.PutObjectOptions{})
			if err != nil {
				return fmt.Errorf("write %d of key %s: %w", writeCount, key, err)
			}
			mutex.Lock()
			acknowledged[key] = objectState{body: body}
			mutex.Unlock()
			if read, err := client.StatObject(f.t.Context(), bucket, key, minio.StatObjectOptions{}); err != nil || read.ETag != written.ETag {
				return fmt.Errorf("read after write %d of key %s: ETag %q, expected %q, error %w", writeCount, key, read.ETag, written.ETag, err)
			}
			return nil
		}))
	}
	f.WaitUntil("a write is acknowledged", func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		return len(acknowledged) > 0
	})
	return func() map[string]objectState {
		f.t.Helper()
		for _, stopWriter := range stops {
			f.RequireNoError(stopWriter())
		}
		return acknowledged
	}
}

// restartNodes gracefully restarts the nodes at sites, one at a time, as the runbook prescribes.
func (f *fixture) restartNodes(sites ...topology.Site) {
	f.t.Helper()
	for _, id := range f.ListNodes(sites...) {
		f.RequireNoError(f.TerminateNode(f.NewContext(), id))
		f.RequireNoError(f.StartNode(id))
		f.WaitUntilHealthy()
	}
}

func TestRollingRestartFailsNoRequest(t *testing.T) {
	f := startFixtureWithOptions(t, devcluster.Options{})
	stopWriters := f.startWriters(f.GetEndpoint())
	f.restartNodes(clusterA, clusterB, topology.Witness)
	f.requireConvergence(stopWriters())
	if status := f.GetStatus(); status.Epoch != 1 {
		t.Errorf("the epoch is %d after the restarts, expected no failover", status.Epoch)
	}
}

func TestNodeWithCorruptLogRecoversFromPeers(t *testing.T) {
	f := startFixture(t)
	expected := map[string]objectState{}
	for _, key := range []string{"corrupted", "later1", "later2", "later3"} {
		f.applyChanges(clusterA, key, uploadObject("body of "+key))
		expected[key] = objectState{body: "body of " + key}
		f.WaitUntilDrained()
	}
	damaged := topology.NewNodeID(clusterA, 0)
	f.KillNode(damaged)
	f.replaceOnDisk(damaged, "body of corrupted", "BODY")
	f.BootCluster(clusterA)
	f.WaitUntilHealthy()
	if quarantined, _ := filepath.Glob(filepath.Join(f.GetConfig().GetDataDirectory(damaged), "corrupt-*")); len(quarantined) != 1 {
		t.Errorf("the data directory holds %v, expected one copy of the corrupt files", quarantined)
	}

	// With a peer stopped, the recovered node is part of every quorum.
	peer := topology.NewNodeID(clusterA, 1)
	f.KillNode(peer)
	f.applyChanges(clusterA, "final", uploadObject("final"))
	expected["final"] = objectState{body: "final"}
	f.requireConvergence(expected)
}
