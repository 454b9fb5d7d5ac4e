package storage

import (
	"encoding/json"
	"io"
	"slices"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/topology"
)

// verifyBodies runs "verify --bodies", and checks that its exit status matches its result.
func (f *fixture) verifyBodies() *admin.BodyResult {
	f.t.Helper()
	output, err := f.TryCommand("verify", "--bodies", "--json", "--wait", "1s")
	var result admin.VerifyResult
	if json.Unmarshal([]byte(output), &result) != nil || result.Agree != (err == nil) || (result.Agree && result.Bodies.UnreadableCount > 0) {
		f.t.Fatalf("verify printed %s with error %v", output, err)
	}
	return result.Bodies
}

func TestBodyThatIsCorruptOnEveryReplicaIsHealedOrReported(t *testing.T) {
	const bodySize = 3000
	f := startFixture(t, smallSegmentSize)
	keys := []string{"read", "verified", "lost"}
	for index, key := range keys {
		if key == "lost" { // Cluster b never gets it.
			f.WaitUntilDrained()
			f.CutLink()
		}
		f.RequireNoError(f.putObject(key, makeBody(1000+index, bodySize)))
	}
	f.stopWithUnshippedObjects()
	for _, node := range f.nodes {
		for index := range keys {
			f.corruptBody(node, makeBody(1000+index, bodySize))
		}
	}
	f.HealLink()
	f.BootCluster(topology.ClusterA)
	f.WaitUntil("every other object has been shipped", func() bool { return f.GetStatus().GetBacklog(topology.ClusterA) == 1 })
	f.requireContent(f.openObject("read"), makeBody(1000, bodySize))
	if content, err := io.ReadAll(f.openObject("lost")); err == nil || len(content) > 0 {
		t.Errorf("a body without an intact copy returned %d bytes and error %v", len(content), err)
	}

	f.WaitUntilHealthy()
	f.RequireNoError(f.WipeNode(f.nodes[1])) // It needs a snapshot of every shard.
	f.RequireNoError(f.StartNode(f.nodes[1]))
	f.WaitUntilHealthy()
	expected := []admin.UnreadableObject{{Cluster: topology.ClusterA, Bucket: bucket, Key: "lost"}}
	if result := f.verifyBodies(); !slices.Equal(result.Unreadable, expected) {
		t.Errorf("verify reports %+v, expected %+v", result, expected)
	}
	f.CutLink()
	f.requireContent(f.openObject("verified"), makeBody(1001, bodySize))
	f.HealLink()

	f.RequireNoError(f.client.RemoveObject(t.Context(), bucket, "lost", minio.RemoveObjectOptions{}))
	f.WaitUntilDrained()
	if result := f.verifyBodies(); result.UnreadableCount > 0 {
		t.Errorf("after the delete, verify reports %+v", result)
	}
}
