package devcluster

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/tools/faultinject"
	"github.com/epochstore/epochstore/internal/topology"
)

// GetFileSystem returns the file system as node id sees it. Changes to its Faults take effect at once, and outlast restarts.
func (c *Cluster) GetFileSystem(id topology.NodeID) *faultinject.Disk {
	return &faultinject.Disk{FS: vfs.Default, Faults: c.faults.GetDiskFaults(id), Directory: c.GetConfig().GetDataDirectory(id)}
}

func (c *Cluster) setDiskRate(bytesPerSecond int64) {
	for _, node := range c.GetConfig().Nodes {
		c.faults.GetDiskFaults(node.Name).SetWriteRate(bytesPerSecond)
	}
}
