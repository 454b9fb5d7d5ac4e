package coordinator

import (
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/release"
)

// planClusterVersion raises the cluster version to the highest that every member supports.
// A member that is down holds it back, because it may return with an older release.
func planClusterVersion(v *view) control.Command {
	supported := release.MaxClusterVersion
	for _, node := range v.configuration.Nodes {
		if !v.isAlive(node.ID) {
			return nil
		}
		supported = min(supported, v.reports[node.ID].MaxClusterVersion)
	}
	if supported <= v.configuration.ClusterVersion {
		return nil
	}
	return control.RaiseClusterVersion{Revision: v.configuration.Revision, Version: supported}
}
