package admin

import (
	"fmt"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/topology"
)

// describeAwaitedStep says what the operator must start or run if the nodes have no evidence that the control group may serve. It is empty otherwise.
func (d *diagnoser) describeAwaitedStep() string {
	var awaited []topology.Site
	for _, node := range d.status.Nodes {
		if node.IsAwaitingBootstrap {
			return `Every node of the first start is empty. If this deployment has never served, run "epochstore bootstrap". ` +
				`Otherwise do not: mount the nodes' disks, or start the nodes that were added later and run "epochstore control recover".`
		}
		awaited = append(awaited, node.AwaitedClusters...)
	}
	silent := slices.Compact(slices.Sorted(slices.Values(awaited)))
	switch len(silent) {
	case 0:
		return ""
	case 1:
		return fmt.Sprintf(`Every running control voter has restarted, and no node of cluster %s with an intact disk has answered since, so that cluster may have been forced. `+
			`Start its nodes, or repair the network. If all of them are stopped, run "epochstore failover --to %s --force --confirm-stopped %[1]s".`, silent[0], silent[0].GetPeer())
	}
	return "Every running control voter has restarted, and each cluster may have been forced without the other's knowledge. Repair the network between the sites."
}

// describeReplacementCommand returns a sentence, with a leading space, that names the command which replaces a control group
// that has a quorum of running voters but no leader. Restarted voters can wait for more than a quorum, and those may never start.
func (s *Status) describeReplacementCommand() string {
	if len(s.histories) != 1 { // A first start has nothing to recover, and a second history must be stopped first.
		return ""
	}
	var silent []string
	for _, node := range s.Nodes {
		if !node.IsReachable {
			silent = append(silent, node.ID.String())
		}
	}
	clustersWithoutMajority := slices.DeleteFunc(slices.Clone(topology.Clusters[:]), func(site topology.Site) bool {
		return 2*s.Clusters[site].ReachableNodes > s.Clusters[site].NodeCount
	})
	switch {
	case len(silent) == 0:
		return ` If this lasts although the network between the sites works, run "epochstore control recover".`
	case len(clustersWithoutMajority) == 0:
		return fmt.Sprintf(` If this lasts and the silent nodes are stopped and cannot be started, run "epochstore control recover --confirm-stopped %s".`, strings.Join(silent, ","))
	case len(clustersWithoutMajority) == 1:
		site := clustersWithoutMajority[0]
		return fmt.Sprintf(` If this lasts and the silent nodes cannot be started, stop all of cluster %s and run "epochstore failover --to %s --force --confirm-stopped %[1]s".`, site, site.GetPeer())
	}
	return ""
}
