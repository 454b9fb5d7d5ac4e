//go:build long

package scenario

import (
	"testing"

	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestOldAndEmptyDisksFailNoRequestToOtherNodes(t *testing.T) {
	f := startFixtureWithOptions(t, devcluster.Options{})
	victim, peer := topology.NewNodeID(clusterA, 1), topology.NewNodeID(clusterA, 2)
	f.KillNode(victim)
	f.RequireNoError(f.CopyDisk(victim))
	f.BootCluster(clusterA)
	f.WaitUntilHealthy()

	stopWriters := f.startWriters(f.GetEndpoints(clusterA)[0])
	for _, replaceDisk := range []func(topology.NodeID) error{f.RollBackDisk, f.WipeNode} {
		f.KillNode(victim)
		f.RequireNoError(replaceDisk(victim))
		f.BootCluster(clusterA)
		f.WaitUntilHealthy()

		// With the peer stopped, the recovered node is part of every quorum.
		f.KillNode(peer)
		f.applyChanges(clusterA, "marker", uploadObject("marker"))
		f.BootCluster(clusterA)
		f.WaitUntilHealthy()
	}
	expected := stopWriters()
	expected["marker"] = objectState{body: "marker"}
	f.requireConvergence(expected)
}
