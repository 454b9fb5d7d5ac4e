package packstore

import (
	"slices"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/disk"
)

// hasGoneDisk reports whether a fragment of layout is on a disk that is gone. Its repair then takes space that uploads could use.
func (v *View) hasGoneDisk(layout *pack.Layout) bool {
	return slices.ContainsFunc(layout.Fragments, func(fragment pack.Fragment) bool { return !fragment.IsMissing() && v.isGone(fragment.Disk) })
}

// subtractHeadroom returns a view in which a disk has room only if it keeps its headroom after a write of size bytes.
func (v *View) subtractHeadroom(size int64) *View {
	reduced := *v
	reduced.nodes, reduced.keepsHeadroom = slices.Clone(v.nodes), true
	for index := range reduced.nodes {
		node := &reduced.nodes[index]
		if node.report == nil || node.availableBytes == 0 {
			continue
		}
		node.availableBytes = 0
		for _, d := range node.report.Disks {
			if !d.IsRetiring {
				node.availableBytes += d.AvailableBytes - min(d.AvailableBytes, disk.GetHeadroomBytes(d.TotalBytes)+uint64(size))
			}
		}
		node.isFull = node.availableBytes == 0
	}
	return &reduced
}
