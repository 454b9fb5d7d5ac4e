package scenario

import (
	"fmt"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

// These tests cover replication defects that other object stores have had.

// restartNodes gracefully restarts the nodes at sites, one at a time.
func (f *fixture) restartNodes(sites ...topology.Site) {
	f.t.Helper()
	for _, id := range f.ListNodes(sites...) {
		f.RequireNoError(f.TerminateNode(f.NewContext(), id))
		f.RequireNoError(f.StartNode(id))
		if id.GetSite() != topology.Witness {
			f.RequireNoError(f.WaitUntilLive(f.NewContext(), id.GetSite()))
		}
	}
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

func TestTagRemovalAndEditsReplicateInBothDirections(t *testing.T) {
	f := startFixture(t)
	for _, key := range []string{"untagged on a", "untagged on b", "edited on b"} {
		f.applyChanges(clusterA, key, uploadObject("body"), setTag("a"))
	}
	f.WaitUntilDrained()
	f.applyChanges(clusterA, "untagged on a", removeTags)
	f.WaitUntilDrained()
	f.FailOver(clusterB)
	f.applyChanges(clusterB, "untagged on b", removeTags)
	f.applyChanges(clusterB, "edited on b", setTag("b"), setACL("public-read"))
	f.requireConvergence(map[string]objectState{
		"untagged on a": {body: "body"},
		"untagged on b": {body: "body"},
		"edited on b":   {body: "body", tag: "b", isPublic: true},
	})
}

func TestUnusualKeysReplicateByteForByte(t *testing.T) {
	f := startFixture(t)
	expected := map[string]objectState{}
	for _, key := range []string{
		"a#b", "a%b", "a%2Fb", "a+b", "a b", " a ", "a?b=c&d", "a:b", "a/b", "a//b", "/a", "a/../b", "..", "./a", "a/", "a//",
		`a\b`, "a<&>\"'b", "a\tb", "caf\u00e9", "cafe\u0301", "写真/🙂", strings.Repeat("k", 1024),
	} {
		f.applyChanges(clusterA, key, uploadObject("body of "+key), setTag("tag"))
		expected[key] = objectState{body: "body of " + key, tag: "tag"}
	}
	f.requireConvergence(expected)
}

func TestStatusNeverReportsDrainedWhileShardIsUnreachable(t *testing.T) {
	f := startFixture(t)
	f.CutLink()
	f.applyChanges(clusterA, "unshipped", uploadObject("body"))
	f.StopCluster(clusterA)
	f.FailOver(clusterB)
	f.HealLink()
	requireUndrained := func() {
		t.Helper()
		status := f.GetStatus()
		if status.GetBacklog(clusterA) != -1 || len(status.UndrainedEpochs) != 1 || status.UndrainedEpochs[0] != object.Epoch(1) {
			t.Fatalf("status is %+v, expected an unknown backlog on a and epoch 1 undrained", status)
		}
		if output, err := f.TryCommand("verify"); err == nil {
			t.Fatalf("verify succeeded while a is unreachable:\n%s", output)
		}
	}
	requireUndrained()

	// One node of three answers, but no shard has a quorum.
	f.RequireNoError(f.StartNode(topology.NewNodeID(clusterA, 0)))
	f.RequireNoError(f.WaitUntilLive(f.NewContext(), clusterA))
	requireUndrained()

	f.BootCluster(clusterA)
	f.requireConvergence(map[string]objectState{"unshipped": {body: "body"}})
}
