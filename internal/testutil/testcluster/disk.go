package testcluster

import "github.com/epochstore/epochstore/internal/topology"

// RestartWithDiskCapacity restarts both clusters on file systems of capacityBytes each. Cluster a must be the primary.
func (c *Cluster) RestartWithDiskCapacity(capacityBytes int64) {
	c.t.Helper()
	for _, cluster := range topology.Clusters {
		c.StopCluster(cluster)
		for _, node := range c.ListNodes(cluster) {
			c.GetFileSystem(node).Faults.SetCapacity(capacityBytes)
		}
		c.BootCluster(cluster)
	}
	c.RequireNoError(c.WaitUntilWritable(c.NewContext(), topology.ClusterA))
	c.WaitUntilHealthy()
}
