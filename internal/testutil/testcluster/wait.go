package testcluster

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/topology"
)

const pollInterval = 50 * time.Millisecond

// WaitUntil polls condition, and ends the test if it is still false after Timeout.
func (c *Cluster) WaitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(Timeout); !condition(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			status, err := c.TryCommand("status")
			c.t.Fatalf("timeout after %v while waiting until %s\nstatus (error: %v):\n%s", Timeout, description, err, status)
		}
	}
}

// waitUntilInitialized returns when every replica of a new deployment has caught up, every shard has completed its first copy,
// and automatic failover is enabled. A new deployment accepts writes before that, and the copy adds a second backlog entry for each of them.
func (c *Cluster) waitUntilInitialized() {
	c.t.Helper()
	client, err := admin.Dial(c.GetConfig())
	c.RequireNoError(err)
	defer client.Close()
	ctx := c.NewContext()
	c.WaitUntil("the deployment is initialized", func() bool {
		status, err := client.GetStatus(ctx)
		if err != nil {
			return false
		}
		for _, cluster := range status.Clusters {
			if len(cluster.UnknownShards) > 0 || len(cluster.CopyingShards) > 0 || cluster.DegradedShards > 0 {
				return false
			}
		}
		return !slices.ContainsFunc(status.Nodes, func(node admin.NodeStatus) bool {
			return !node.IsReachable || node.RecoveringReplicas > 0
		})
	})
	controlClient, err := operator.Dial(c.GetConfig())
	c.RequireNoError(err)
	defer controlClient.Close()
	_, err = controlClient.WaitUntil(ctx, func(configuration *control.Configuration) bool { return configuration.HasServed })
	c.RequireNoError(err)
}

// WaitUntilDrained returns when both backlogs are empty and every older epoch is drained.
func (c *Cluster) WaitUntilDrained() {
	c.t.Helper()
	c.WaitUntil("both backlogs are empty and all epochs are drained", func() bool {
		status := c.GetStatus()
		return status.GetBacklog(topology.ClusterA) == 0 && status.GetBacklog(topology.ClusterB) == 0 &&
			len(status.UndrainedEpochs) == 0
	})
}

// WaitUntilHealthy returns when every member is reachable, hosts its assigned replicas, and none of them is recovering.
// A node with an empty disk answers before it has created any replica.
func (c *Cluster) WaitUntilHealthy() {
	c.t.Helper()
	c.WaitUntil("every node is healthy", func() bool {
		return !slices.ContainsFunc(c.GetStatus().Nodes, func(node NodeStatus) bool {
			return !node.IsReachable || node.Replicas < node.AssignedReplicas || node.RecoveringReplicas > 0
		})
	})
}

// FailOver runs "failover" and returns when every node of target accepts writes.
func (c *Cluster) FailOver(target topology.Site) {
	c.t.Helper()
	c.RunCommand("failover", "--to", target.String())
	c.RequireNoError(c.WaitUntilWritable(c.NewContext(), target))
}

// BootCluster starts the stopped nodes of cluster and returns when all answer requests.
func (c *Cluster) BootCluster(cluster topology.Site) {
	c.t.Helper()
	c.RequireNoError(c.StartCluster(cluster))
	c.RequireNoError(c.WaitUntilLive(c.NewContext(), cluster))
}
