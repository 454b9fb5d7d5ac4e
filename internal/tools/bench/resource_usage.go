package bench

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/topology"
)

// ResourceUsage holds the highest value of each figure among the nodes or the clusters. Pack sizes exclude parity.
type ResourceUsage struct {
	MemoryBytes   uint64 `json:"node_memory_bytes"`
	LogBytes      uint64 `json:"node_log_bytes"`
	PackBytes     uint64 `json:"cluster_pack_bytes"`
	LivePackBytes uint64 `json:"cluster_live_pack_bytes"`
}

func summarizeUsage(status *admin.Status) (usage ResourceUsage) {
	for _, node := range status.Nodes {
		if node.IsReachable {
			usage.raiseTo(ResourceUsage{MemoryBytes: node.MemoryBytes, LogBytes: node.LogBytes})
		}
	}
	for _, cluster := range topology.Clusters {
		if packs := status.Clusters[cluster].Packs; packs != nil {
			usage.raiseTo(ResourceUsage{PackBytes: uint64(packs.BodyBytes), LivePackBytes: uint64(packs.LiveBytes)})
		}
	}
	return usage
}

func (u *ResourceUsage) raiseTo(other ResourceUsage) {
	u.MemoryBytes, u.LogBytes = max(u.MemoryBytes, other.MemoryBytes), max(u.LogBytes, other.LogBytes)
	u.PackBytes, u.LivePackBytes = max(u.PackBytes, other.PackBytes), max(u.LivePackBytes, other.LivePackBytes)
}

func (u ResourceUsage) String() string {
	return fmt.Sprintf("memory %s, log %s, packs %s of which %s are live",
		humanize.Bytes(u.MemoryBytes), humanize.Bytes(u.LogBytes), humanize.Bytes(u.PackBytes), humanize.Bytes(u.LivePackBytes))
}
