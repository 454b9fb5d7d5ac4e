package admin

import (
	"cmp"
	"errors"
	"slices"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/pack/disk"
	"github.com/epochstore/epochstore/internal/pack/fragments"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

// completeDisks adds what the control group knows to the disks that node has reported.
func (d *deployment) completeDisks(node topology.NodeID, reported []disk.Status) []disk.Status {
	disks := slices.Clone(reported)
	for _, entry := range d.Disks {
		if entry.ID.GetNode() != node || entry.State == control.DiskRetired {
			continue
		}
		index := slices.IndexFunc(disks, func(status disk.Status) bool { return status.ID == entry.ID || status.Directory == entry.Directory })
		if index < 0 {
			disks = append(disks, disk.Status{ID: entry.ID, Directory: entry.Directory, State: disk.StateUnreachable})
		} else {
			disks[index].ID = cmp.Or(disks[index].ID, entry.ID)
		}
	}
	return disks
}

// PackStatus describes the packs of a cluster. Sizes exclude parity.
type PackStatus struct {
	PackCount int64 `json:"pack_count"`
	BodyBytes int64 `json:"body_bytes"`
	LiveBytes int64 `json:"live_bytes"`
	// IsAtFullStrength is set if every fragment of every pack is on a working disk that has taken its
	// inventory since the last restore, and the counts, which may be a few seconds old, agree.
	IsAtFullStrength bool `json:"is_at_full_strength"`
	fragments.PackCounts
	// UncheckedPacks were encoded by the other cluster, and this one has yet to verify them.
	UncheckedPacks int64 `json:"unchecked_packs"`
}

// ShardPacks is the part of a ShardReport that describes the shard's packs.
type ShardPacks struct {
	Totals shard.PackTotals
	Counts fragments.PackCounts
	Disks  []topology.DiskID // See shard.Shard.ListPackDisks.
	// IsUnscanned means that Counts is zero for lack of a scan.
	IsUnscanned    bool  `json:",omitempty"`
	UncheckedCount int64 `json:",omitempty"`
}

func (s *Server) describePacks(led ledShard) (ShardPacks, error) {
	totals, totalsError := led.GetPackTotals()
	disks, disksError := led.ListPackDisks()
	counts, isScanned := s.options.Fragments.GetPackCounts(led.id)
	unchecked, uncheckedError := led.ListUncheckedPacks()
	return ShardPacks{totals, counts, disks, !isScanned, int64(len(unchecked))}, errors.Join(totalsError, disksError, uncheckedError)
}

// buildPackStatus describes the packs of those shards of cluster that have reported.
func buildPackStatus(taken *snapshot, cluster topology.Site) *PackStatus {
	isSound, generation := map[topology.DiskID]bool{}, taken.deployment.Clusters[cluster].GetPackTableGeneration()
	for _, received := range taken.responses {
		if received.err == nil {
			for _, d := range received.report.Usage.Disks {
				isSound[d.ID] = d.IsInventoried && cmp.Or(d.InventoryGeneration, generation) == generation && !d.State.IsLost()
			}
		}
	}
	status := &PackStatus{IsAtFullStrength: true}
	for _, state := range taken.shards[cluster] {
		packs := &state.Packs
		status.PackCount += packs.Totals.PackCount
		status.BodyBytes += packs.Totals.BodyBytes
		status.LiveBytes += packs.Totals.LiveBytes
		status.Add(packs.Counts)
		status.UncheckedPacks += packs.UncheckedCount
		if packs.Counts.DegradedPacks > 0 || slices.ContainsFunc(packs.Disks, func(id topology.DiskID) bool { return !isSound[id] }) {
			status.IsAtFullStrength = false
		}
	}
	return status
}
