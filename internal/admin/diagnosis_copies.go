package admin

import (
	"time"

	"github.com/dustin/go-humanize"

	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/topology"
)

// evictionWarningPeriod is how long an eviction of held copies is a problem. The drain report shows it until the others expire.
const evictionWarningPeriod = 24 * time.Hour

// CopyStatus counts what a cluster keeps because of failovers, in the shards that have reported.
type CopyStatus struct {
	SupersededCopies int64     `json:"superseded_copies"`
	HeldCopies       int64     `json:"held_copies"`
	HeldBytes        int64     `json:"held_bytes"`
	EvictedCopies    int64     `json:"evicted_copies"`
	EvictedBytes     int64     `json:"evicted_bytes"`
	LastEvictedAt    time.Time `json:"last_evicted_at,omitzero"`
}

func buildCopyStatus(taken *snapshot, cluster topology.Site) (status CopyStatus) {
	for _, state := range taken.shards[cluster] {
		status.SupersededCopies += state.Status.RetainedCopyCount
		for _, hold := range state.Status.Holds {
			status.HeldCopies += hold.CopyCount
			status.HeldBytes += hold.ByteCount
			status.EvictedCopies += hold.EvictedCount
			status.EvictedBytes += hold.EvictedBytes
			if evictedAt := time.UnixMilli(hold.EvictedAt); hold.EvictedAt != 0 && evictedAt.After(status.LastEvictedAt) {
				status.LastEvictedAt = evictedAt
			}
		}
	}
	return status
}

// checkCopies adds the problems of copies that compete with live bodies for the disks of site.
func (d *diagnoser) checkCopies(site topology.Site) {
	copies := d.status.Clusters[site].Copies
	d.addNodeProblem(problem.CopiesFillDisks, site, func(node *NodeStatus) string {
		return formatIf(node.IsSpaceLow && copies.SupersededCopies > 0, "The cluster retains %s superseded copies, which never expire early. Low on space", humanize.Comma(copies.SupersededCopies))
	})
	if copies.EvictedCopies > 0 && d.status.TakenAt.Sub(copies.LastEvictedAt) < evictionWarningPeriod {
		d.addProblem(problem.HeldCopiesEvicted, site, "%s held copies (%s) were deleted early, and %s (%s) remain.",
			humanize.Comma(copies.EvictedCopies), humanize.Bytes(uint64(copies.EvictedBytes)), humanize.Comma(copies.HeldCopies), humanize.Bytes(uint64(copies.HeldBytes)))
	}
}
