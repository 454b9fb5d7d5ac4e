package upgrade

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// A backlog of backlogObjectCount objects of partSize needs over four minutes at drainLinkRate.
	backlogObjectCount = 16
	drainLinkRate      = 300_000

	previousClusterVersion = release.MaxClusterVersion - 1
)

// rollingUpgrade is a loaded deployment whose nodes run the previous release or this build.
type rollingUpgrade struct {
	*testcluster.Cluster
	t    *testing.T
	load *upgradeLoad
	// installedPath is a symbolic link to the executable that the next node or command runs.
	installedPath string
	binaries      map[topology.NodeID]string
	primary       topology.Site
	expected      map[string]objectState
}

// TestPreviousReleaseUpgradesDuringADrain needs the release whose highest cluster version is previousClusterVersion.
func TestPreviousReleaseUpgradesDuringADrain(t *testing.T) {
	if *releasedBinary == "" {
		t.Skip("-released-binary is not set")
	}
	previous, current := *releasedBinary, testcluster.GetBinary(t)
	u := startRollingUpgrade(t)
	stopLoad := u.load.start()
	u.failOverWithBacklog()
	u.replaceBinaries(current, "witness0", "a0", "b0", "b1")
	u.failOverWithBacklog()
	u.replaceBinaries(current, "a1", "a2")
	u.replaceBinaries(previous, "a0", "witness0", "b1", "a1", "b0", "a2")
	u.replaceBinaries(current, "a1", "b0", "b2")
	stopLoad()
	u.compareReplicas()

	stopLoad = u.load.start()
	u.failOverWithBacklog()
	u.replaceBinaries(current, "a0", "witness0", "a2", "b1")
	u.WaitUntil("the cluster version rises and the witness has three votes", func() bool {
		status := u.getFullStatus()
		return status.ClusterVersion == release.MaxClusterVersion &&
			slices.ContainsFunc(status.Nodes, func(node admin.NodeStatus) bool { return node.ControlVotes == multiraft.WitnessWeight })
	})
	u.writeExpectedObjects()
	u.requireDrainInProgress()
	stopLoad()
	u.compareReplicas()
	u.load.checkHistories()
	checkNothingIsQuarantined(t, filepath.Dir(u.GetConfig().Path))

	rolledBack := topology.NewNodeID(clusterA, 0)
	u.KillNode(rolledBack)
	output, err := exec.CommandContext(u.NewContext(), previous, "server", "--config", u.GetConfig().Path, "--node", rolledBack.String()).CombinedOutput()
	if message := fmt.Sprint("the cluster version is ", release.MaxClusterVersion); err == nil || !strings.Contains(string(output), message) {
		t.Errorf("a late rollback ended with %v, expected a refusal with %q:\n%s", err, message, output)
	}
}

// startRollingUpgrade lets the previous release create the deployment, and restarts it under the test's supervision.
func startRollingUpgrade(t *testing.T) *rollingUpgrade {
	released := &releasedCluster{t: t, directory: t.TempDir()}
	granteeKey := func() accessKey {
		released.runCommand("dev", "up", "--dir", released.directory, "--nodes", "3", "--manual-failover", "--detach")
		defer released.runCommand("dev", "down", "--dir", released.directory)
		return released.issueKey("create", "ann")
	}()
	u := &rollingUpgrade{t: t, installedPath: filepath.Join(t.TempDir(), "epochstore"), binaries: map[topology.NodeID]string{}, primary: clusterA, expected: map[string]objectState{}}
	u.installBinary(*releasedBinary)
	u.Cluster = testcluster.Start(t, devcluster.Options{Directory: released.directory, Binary: u.installedPath})
	for _, id := range u.ListNodes(clusterA, clusterB, topology.Witness) {
		u.binaries[id] = *releasedBinary
	}
	u.WaitUntil("the previous release has raised the cluster version", func() bool { return u.getFullStatus().ClusterVersion == previousClusterVersion })
	u.WaitUntilHealthy()
	u.load = newUpgradeLoad(t, u.Cluster, granteeKey)
	u.writeExpectedObjects()
	u.WaitUntilDrained()
	return u
}

func (u *rollingUpgrade) installBinary(binary string) {
	require.NoError(u.t, errors.Join(os.RemoveAll(u.installedPath), os.Symlink(binary, u.installedPath)))
}

func (u *rollingUpgrade) getFullStatus() (status admin.Status) {
	require.NoError(u.t, json.Unmarshal([]byte(u.RunCommand("status", "--json")), &status))
	return status
}

func (u *rollingUpgrade) writeExpectedObjects() {
	u.load.writeExpectedObjects(fmt.Sprint(len(u.expected)), u.expected)
}

// startNodes starts each of ids on its own executable, and waits until all nodes are healthy.
func (u *rollingUpgrade) startNodes(ids ...topology.NodeID) {
	for _, id := range ids {
		u.installBinary(u.binaries[id])
		require.NoError(u.t, u.StartNode(id))
	}
	u.WaitUntilHealthy()
	require.NoError(u.t, u.WaitUntilWritable(u.NewContext(), u.primary))
}

// replaceBinaries restarts the named nodes on binary, one at a time. Each stops during a drain, under the previous cluster version.
func (u *rollingUpgrade) replaceBinaries(binary string, names ...string) {
	for _, name := range names {
		id := require.Value(topology.ParseNodeID(name))
		u.requireDrainInProgress()
		if version := u.getFullStatus().ClusterVersion; version != previousClusterVersion {
			u.t.Fatalf("the cluster version is %d with the executables %v, expected %d", version, u.binaries, previousClusterVersion)
		}
		u.t.Logf("restart %s on %s", id, binary)
		require.NoError(u.t, u.TerminateNode(u.NewContext(), id))
		u.binaries[id] = binary
		u.startNodes(id)
		u.writeExpectedObjects()
	}
}

func (u *rollingUpgrade) requireDrainInProgress() {
	if len(u.GetStatus().UndrainedEpochs) == 0 {
		u.t.Fatalf("every epoch is drained, expected a link rate of %d bytes per second to prolong the drain", drainLinkRate)
	}
}

// failOverWithBacklog kills the primary with unshipped writes, promotes the standby, and starts a slow drain.
func (u *rollingUpgrade) failOverWithBacklog() {
	failed := u.primary
	u.t.Logf("fail over from %s", failed)
	u.CutLink()
	for range backlogObjectCount {
		path := fmt.Sprint("expected-plain/backlog/", len(u.expected))
		u.expected[path] = objectState{body: makeBody(path, partSize)}
		u.load.retryUntilSuccess(func() error { return u.load.owner.checkRequest(http.MethodPut, path, u.expected[path].body) })
	}
	u.writeExpectedObjects()
	u.StopCluster(failed)
	u.primary = failed.GetPeer()
	u.FailOver(u.primary)
	u.writeExpectedObjects()
	u.SetLinkRate(drainLinkRate)
	u.HealLink()
	u.startNodes(u.ListNodes(failed)...)
}

// compareReplicas ends the drain and checks the bodies of every replica. It then compares the records with each node stopped in turn.
// Leaders answer these reads, so each shard's preferred leader is compared with another of its replicas.
func (u *rollingUpgrade) compareReplicas() {
	u.SetLinkRate(0)
	u.WaitUntilDrained()
	u.RunCommand("verify", "--bodies", "--wait", "1m")
	for _, cluster := range topology.Clusters {
		checkObjects(newRootClient(u.t, u.GetConfig(), cluster), u.expected)
	}
	for _, id := range u.ListNodes(clusterA, clusterB) {
		u.t.Logf("compare the clusters without %s", id)
		require.NoError(u.t, u.TerminateNode(u.NewContext(), id))
		u.WaitUntilDrained()
		u.RunCommand("verify", "--wait", "1m")
		u.startNodes(id)
	}
}
