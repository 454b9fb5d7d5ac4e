package scenario

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestDevClusterStartsWithFormattedPackDisks(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{DiskCount: 2, ShardCount: 1})
	cluster.RequireNoError(cluster.Stop())
	for _, id := range cluster.ListNodes(topology.ClusterA, topology.ClusterB) {
		for _, directory := range cluster.ListPackDirectories(id) {
			if _, err := os.Stat(filepath.Join(directory, "disk.json")); err != nil {
				t.Errorf("a pack disk of node %s is not formatted: %v", id, err)
			}
		}
	}
}
