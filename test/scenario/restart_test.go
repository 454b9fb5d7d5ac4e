//go:build long

package scenario

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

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
	if log, err := os.ReadFile(f.GetLogPath(damaged)); !bytes.Contains(log, []byte("replaying an entry with a damaged body")) {
		t.Errorf("node %s did not report the damage (read error: %v)", damaged, err)
	}
	f.WaitUntil("the node has repaired the body without a read", func() bool {
		log, err := os.ReadFile(f.GetLogPath(damaged))
		f.RequireNoError(err)
		return bytes.Contains(log, []byte("repaired a corrupt body from another replica"))
	})

	// With a peer stopped, the recovered node is part of every quorum.
	peer := topology.NewNodeID(clusterA, 1)
	f.KillNode(peer)
	f.applyChanges(clusterA, "final", uploadObject("final"))
	expected["final"] = objectState{body: "final"}
	f.requireConvergence(expected)
}

func TestPendingDeletesResumeAfterRollingRestarts(t *testing.T) {
	f := startFixture(t)
	expected := map[string]objectState{}
	for index := range 50 {
		key := fmt.Sprint("deleted", index)
		f.applyChanges(clusterA, key, uploadObject("body"))
		expected[key] = objectState{}
	}
	f.WaitUntilDrained()
	f.CutLink()
	for key := range expected {
		f.applyChanges(clusterA, key, deleteObject)
	}
	f.restartNodes(clusterA, clusterB)
	if state := f.readState(clusterB, "deleted0"); state.body != "body" {
		t.Fatalf("the standby has %+v before the link heals, expected the object", state)
	}
	f.HealLink()
	f.requireConvergence(expected)
}
