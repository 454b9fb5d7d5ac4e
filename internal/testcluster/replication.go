package testcluster

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

const pollInterval = 50 * time.Millisecond

// Status holds the fields of "status --json" on which outside scripts rely.
type Status struct {
	Epoch    object.Epoch  `json:"epoch"`
	Primary  topology.Site `json:"primary"`
	Clusters map[topology.Site]struct {
		BacklogObjects *int `json:"backlog_objects"` // Nil if unknown.
	} `json:"clusters"`
	UndrainedEpochs []object.Epoch `json:"undrained_epochs"`
	Nodes           []NodeStatus   `json:"nodes"`
}

// NodeStatus is an element of Status.Nodes.
type NodeStatus struct {
	IsReachable        bool `json:"is_reachable"`
	RecoveringReplicas int  `json:"recovering_replicas"`
}

// GetBacklog returns the number of objects that cluster has yet to ship, or -1 if it is unknown.
func (s Status) GetBacklog(cluster topology.Site) int {
	if backlog := s.Clusters[cluster].BacklogObjects; backlog != nil {
		return *backlog
	}
	return -1
}

// GetStatus runs "status --json".
func (c *Cluster) GetStatus() Status {
	c.t.Helper()
	var status Status
	if err := json.Unmarshal([]byte(c.RunCommand("status", "--json")), &status); err != nil {
		c.t.Fatal(err)
	}
	return status
}

// NewContext returns a context that ends after Timeout.
func (c *Cluster) NewContext() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), Timeout)
	c.t.Cleanup(cancel)
	return ctx
}

// RequireNoError ends the test if err is not nil.
func (c *Cluster) RequireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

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

// WaitUntilDrained returns when both backlogs are empty and every older epoch is drained.
func (c *Cluster) WaitUntilDrained() {
	c.t.Helper()
	c.WaitUntil("both backlogs are empty and all epochs are drained", func() bool {
		status := c.GetStatus()
		return status.GetBacklog(topology.ClusterA) == 0 && status.GetBacklog(topology.ClusterB) == 0 &&
			len(status.UndrainedEpochs) == 0
	})
}

// WaitUntilHealthy returns when every member is reachable and none of its replicas is recovering.
func (c *Cluster) WaitUntilHealthy() {
	c.t.Helper()
	c.WaitUntil("every node is healthy", func() bool {
		return !slices.ContainsFunc(c.GetStatus().Nodes, func(node NodeStatus) bool {
			return !node.IsReachable || node.RecoveringReplicas > 0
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
