package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	evacuationPollInterval = 500 * time.Millisecond
	evacuationCallTimeout  = 10 * time.Second
	// evacuationBlockTimeout is how long an evacuation is blocked before the operator
	// must decide. It lets a node restart and mount its disks in the meantime.
	evacuationBlockTimeout = 30 * time.Second
)

// ErrEvacuationBlocked reports that an evacuation waits for disks that are out of service.
var ErrEvacuationBlocked = errors.New("fragments can be neither moved nor rebuilt")

// WaitUntilDiskRetired returns when no pack needs the disk. See waitUntilEvacuated for writeOff.
func (o *Operator) WaitUntilDiskRetired(ctx context.Context, id topology.DiskID, writeOff bool) (writtenOffCount int, err error) {
	writtenOffCount, err = o.waitUntilEvacuated(ctx, func(other topology.DiskID) bool { return other == id }, writeOff)
	configuration := o.GetConfiguration()
	if d := configuration.FindDisk(id); err == nil && (d == nil || d.State != control.DiskRetired) && configuration.IsMember(id.GetNode()) {
		err = fmt.Errorf("disk %s was replaced or added again before its fragments had moved", id)
	}
	return writtenOffCount, err
}

// WaitUntilNodesEvacuated returns when no pack needs a disk of the leaving nodes. See waitUntilEvacuated for writeOff.
func (o *Operator) WaitUntilNodesEvacuated(ctx context.Context, nodes []topology.NodeID, writeOff bool) (writtenOffCount int, err error) {
	return o.waitUntilEvacuated(ctx, func(id topology.DiskID) bool { return slices.Contains(nodes, id.GetNode()) }, writeOff)
}

// waitUntilEvacuated waits for the evacuating disks that isSelected accepts. If one is blocked for
// evacuationBlockTimeout, it returns ErrEvacuationBlocked, or with writeOff gives up its remaining fragments.
func (o *Operator) waitUntilEvacuated(ctx context.Context, isSelected func(topology.DiskID) bool, writeOff bool) (writtenOffCount int, _ error) {
	type stall struct {
		fragmentCount int
		since         time.Time
	}
	for stalls := map[topology.DiskID]stall{}; ; _ = wait.Sleep(ctx, evacuationPollInterval) {
		configuration, err := o.WaitUntil(ctx, func(*control.Configuration) bool { return ctx.Err() == nil })
		if err != nil {
			return writtenOffCount, err
		}
		disks := slices.DeleteFunc(configuration.ListEvacuatingDisks(), func(id topology.DiskID) bool { return !isSelected(id) })
		if len(disks) == 0 {
			return writtenOffCount, nil
		}
		for _, id := range disks {
			switch count := o.countBlockingFragments(ctx, configuration, id); {
			case count == 0 || count != stalls[id].fragmentCount:
				stalls[id] = stall{count, time.Now()}
			case time.Since(stalls[id].since) < evacuationBlockTimeout:
			case !writeOff:
				return writtenOffCount, fmt.Errorf("the evacuation of disk %s is blocked: %d %w", id, count, ErrEvacuationBlocked)
			default:
				if _, err := o.submitIdempotent(ctx, configuration.PlanEvacuationEnd(id)); err != nil && !errors.Is(err, control.ErrConflict) {
					return writtenOffCount, err
				}
				writtenOffCount += count
			}
		}
	}
}

// countBlockingFragments asks a replica of the cluster's first shard. It returns zero if none knows.
func (o *Operator) countBlockingFragments(ctx context.Context, c *control.Configuration, id topology.DiskID) int {
	if c.ClusterVersion < release.VersionKeyUnits {
		return 0
	}
	for _, node := range c.Clusters[id.GetNode().GetSite()].Placement[0] {
		attempt, cancel := context.WithTimeout(ctx, evacuationCallTimeout)
		count, err := transport.CallJSON[int](attempt, o.transport, node, transport.LaneRequest, MethodCountBlockingFragments, id)
		if cancel(); err == nil {
			return count
		}
	}
	return 0
}
