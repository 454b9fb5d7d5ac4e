package admin

import (
	"fmt"
	"slices"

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
		return fmt.Sprintf(`Every running control voter has restarted, and no node of cluster %s has answered since, so that cluster may have been forced. `+
			`Start one of its nodes, or repair the network. If all of them are stopped, run "epochstore failover --to %s --force --confirm-stopped %[1]s".`, silent[0], silent[0].GetPeer())
	}
	return "Every running control voter has restarted, and each cluster may have been forced without the other's knowledge. Repair the network between the sites."
}
