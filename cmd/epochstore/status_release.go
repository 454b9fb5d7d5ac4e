package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/admin"
)

// formatReleases names the release of each reachable node, in one line if all have the same.
func formatReleases(status *admin.Status) string {
	nodesByRelease := map[string][]string{}
	for _, node := range status.Nodes {
		if node.IsReachable {
			nodesByRelease[node.Release] = append(nodesByRelease[node.Release], node.ID.String())
		}
	}
	var text strings.Builder
	fmt.Fprintf(&text, "Cluster version %d", status.ClusterVersion)
	for _, name := range slices.Sorted(maps.Keys(nodesByRelease)) {
		if len(nodesByRelease) == 1 {
			fmt.Fprintf(&text, ", release %s", name)
		} else {
			fmt.Fprintf(&text, "\nRelease %s: %s", name, strings.Join(nodesByRelease[name], " "))
		}
	}
	return text.String()
}
