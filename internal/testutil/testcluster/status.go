package testcluster

import (
	"encoding/json"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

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
	AssignedReplicas   int  `json:"assigned_replicas"`
	Replicas           int  `json:"replicas"`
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
