package monitoring

import (
	"slices"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestWipedNodeIsDegradedUntilItsDataIsBack(t *testing.T) {
	const objectCount, objectSize = 1000, 60_000
	f := startFixture(t)
	f.uploadObjects(clusterA, objectCount, strings.Repeat("x", objectSize))
	wiped := topology.NewNodeID(clusterA, 2)
	f.RequireNoError(f.WipeNode(wiped))
	client, err := admin.Dial(f.GetConfig())
	f.RequireNoError(err)
	defer client.Close()

	f.RequireNoError(f.StartNode(wiped))
	var details []string
	for ctx := f.NewContext(); ; {
		status, err := client.GetStatus(ctx)
		f.RequireNoError(err)
		for _, found := range status.Problems {
			details = append(details, found.Detail)
		}
		if cluster := status.Clusters[clusterA]; cluster.DegradedShards == 0 && cluster.Packs != nil {
			node := status.Nodes[slices.IndexFunc(status.Nodes, func(node admin.NodeStatus) bool { return node.ID == wiped })]
			if expected := objectCount*objectSize - cluster.Packs.LiveBytes; int64(node.LogWrittenBytes) < expected {
				t.Errorf("no shard is degraded with %d bytes on %s, expected at least %d", node.LogWrittenBytes, wiped, expected)
			}
			break
		}
	}
	f.requireContains(strings.Join(details, "\n"), "have 2 of 3 copies", "a2 has rebuilt")
}
