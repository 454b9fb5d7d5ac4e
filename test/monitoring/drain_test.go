package monitoring

import (
	"bufio"
	"encoding/json"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	backlogCount     = 40
	overwrittenCount = 7
)

// failOverWithBacklog leaves cluster a stopped with backlogCount unshipped
// uploads, of which cluster b has overwritten overwrittenCount.
func (f *fixture) failOverWithBacklog() {
	f.t.Helper()
	f.WaitUntilDrained()
	f.CutLink()
	f.uploadObjects(clusterA, backlogCount, "old")
	f.StopCluster(clusterA)
	f.HealLink()
	f.FailOver(clusterB)
	f.uploadObjects(clusterB, overwrittenCount, "newer")
}

func TestCommandsFollowAFailoverAndItsDrain(t *testing.T) {
	f := startFixture(t)
	f.failOverWithBacklog()
	f.waitForStatus("a counts as down", func(status *admin.Status) bool { return status.Clusters[clusterA].State == admin.ClusterDown })

	f.requireContains(f.RunCommand("status"), "Epoch 2, primary b; undrained epochs: 1", "a down 0/3", "a -> b all unknown", "CRITICAL Cluster a is down")
	f.requireContains(f.RunCommand("inspect", bucket, "key0"), "Cluster a: unknown", "Cluster b: present", "5 bytes")
	f.requireContains(f.RunCommand("inspect", bucket, "key20"), "Cluster b: absent")
	for _, arguments := range [][]string{{"verify"}, {"drain-report"}, {"drain-report", "3"}, {"drain-report", "x"}, {"inspect", "missing", "key0"}} {
		if output, err := f.TryCommand(arguments...); err == nil {
			t.Errorf("%v succeeded with:\n%s", arguments, output)
		}
	}

	f.CutLink()
	f.BootCluster(clusterA)
	status := f.waitForStatus("the backlog of a is known", func(status *admin.Status) bool { return status.Clusters[clusterA].BacklogObjects != nil })
	old := status.Clusters[clusterA]
	if entries := old.BacklogByEpoch; len(entries) != 1 || entries[0].Epoch != 1 || *entries[0].BacklogObjects != backlogCount ||
		*entries[0].BacklogBytes != 3*backlogCount || *entries[0].BacklogAgeSeconds <= 0 || *old.ShippedThroughEpoch != 0 {
		t.Errorf("status does not show %d objects of 3 bytes in epoch 1:\n%s", backlogCount, f.RunCommand("status", "--json"))
	}
	if result, err := runJSON[admin.VerifyResult](f, "verify", "--wait=100ms"); err == nil || result.DifferenceCount != backlogCount ||
		slices.ContainsFunc(result.Differences, func(difference admin.Difference) bool { return difference.Kind != admin.DifferenceUnshipped }) {
		t.Errorf("verify returned %+v and %v, expected %d unshipped keys and a failure", result, err, backlogCount)
	}

	f.HealLink()
	f.WaitUntilDrained()
	f.requireContains(f.RunCommand("verify"), "40 objects in a, 40 in b", "The clusters agree")
	inspection, _ := runJSON[admin.Inspection](f, "inspect", bucket, "key20")
	if x, y := inspection.Clusters[clusterA], inspection.Clusters[clusterB]; y.State != admin.RecordPresent || y.Size != 3 || x.Versions["content"] != y.Versions["content"] {
		t.Errorf("key20 is %+v on a and %+v on b, expected the same version of 3 bytes", x, y)
	}
	f.requireContains(f.RunCommand("drain-report"), "Epoch 1, a -> b: drained", "40 objects settled (120 B), 7 of them", "content 33 7", "photos/key6")
	if report, _ := runJSON[admin.DrainReport](f, "drain-report", "1"); len(report.SupersededKeys) != overwrittenCount || report.AreKeysIncomplete {
		t.Errorf("the report lists %+v, expected all %d superseded keys", report.SupersededKeys, overwrittenCount)
	}
	list := f.RunCommand("drain-report", "--list")
	f.requireContains(list, "superseded put content,headers,tags,acl retained photos/key6", "applied put content,headers,tags,acl - photos/key20")
	if lineCount := strings.Count(list, "\n"); lineCount != backlogCount {
		t.Errorf("the list has %d lines, expected %d:\n%s", lineCount, backlogCount, list)
	}
	f.RunCommand("restore", bucket, "key6", "--epoch", "1", "--to", "restored")
	if inspection, _ = runJSON[admin.Inspection](f, "inspect", bucket, "restored"); inspection.Clusters[clusterB].Size != 3 {
		t.Errorf("the restored object is %+v, expected the 3 bytes of the superseded upload", inspection.Clusters[clusterB])
	}
}

// Cluster a has nothing left to ship, but some of its shards cannot prove that.
func TestStatusNeverSaysDrainedWhileAShardIsUnreachable(t *testing.T) {
	t.Parallel()
	f := &fixture{Cluster: testcluster.Start(t, devcluster.Options{ManualFailover: true, NodeCount: 5}), t: t}
	f.WaitUntilDrained()
	f.StopCluster(clusterA)
	f.FailOver(clusterB)
	nextSample := f.watchStatus()

	client, err := operator.Dial(f.GetConfig())
	f.RequireNoError(err)
	defer client.Close()
	configuration, err := client.Refresh(f.NewContext())
	f.RequireNoError(err)
	absent := configuration.GetReplicas(clusterA, 0)[:2]
	for _, id := range f.ListNodes(clusterA) {
		if !slices.Contains(absent, id) {
			f.RequireNoError(f.StartNode(id))
		}
	}

	for partialCount := 0; partialCount < 3; {
		status := nextSample()
		old := status.Clusters[clusterA]
		if !slices.Equal(status.UndrainedEpochs, []object.Epoch{1}) || old.BacklogObjects != nil || old.ShippedThroughEpoch != nil ||
			!slices.Contains(old.UnknownShards, topology.ShardID(0)) {
			t.Fatalf("undrained epochs are %v and cluster a is %+v while shard 0 has no quorum", status.UndrainedEpochs, old)
		}
		if len(old.UnknownShards) < status.ShardCount {
			partialCount++
		}
	}

	for _, id := range absent {
		f.RequireNoError(f.StartNode(id))
	}
	for !nextSample().IsSettled() {
		continue
	}
}

// watchStatus runs "status --watch --json" for at most testcluster.Timeout.
func (f *fixture) watchStatus() (nextSample func() *admin.Status) {
	command := exec.CommandContext(f.NewContext(), testcluster.GetBinary(f.t), "status", "--watch", "--json")
	command.Env = append(os.Environ(), f.GetEnvironment()...)
	output, err := command.StdoutPipe()
	f.RequireNoError(err)
	f.RequireNoError(command.Start())
	f.t.Cleanup(func() { _ = command.Wait() })
	lines := bufio.NewReader(output)
	return func() *admin.Status {
		f.t.Helper()
		line, err := lines.ReadBytes('\n')
		f.RequireNoError(err)
		status := new(admin.Status)
		f.RequireNoError(json.Unmarshal(line, status))
		return status
	}
}
