package operator

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/pack/disk"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// MethodOpenDisk makes a node open, and if it is empty format, the disk at a mount point. It returns a control.Disk.
	MethodOpenDisk transport.Method = 690 + iota
	// MethodScrubDisk verifies a disk of the node and returns a disk.ScrubResult.
	MethodScrubDisk
	// MethodCountBlockingFragments returns how many fragments block the evacuation of a disk of the node's cluster.
	MethodCountBlockingFragments
)

// AddDisk puts the disk that node has mounted at mountPoint into service. It also replaces a
// missing disk, and reverses a retirement.
func (o *Operator) AddDisk(ctx context.Context, node topology.NodeID, mountPoint string) (control.Disk, error) {
	configuration, err := o.Refresh(ctx)
	if err != nil {
		return control.Disk{}, err
	}
	if !configuration.IsMember(node) || node.GetSite() == topology.Witness {
		return control.Disk{}, fmt.Errorf("node %s is not a member of cluster a or b", node)
	}
	added, err := transport.CallJSON[control.Disk](ctx, o.transport, node, transport.LaneRequest, MethodOpenDisk, mountPoint)
	if err != nil {
		return control.Disk{}, fmt.Errorf("node %s: %w", node, err)
	}
	added.State = control.DiskActive
	_, err = o.submitIdempotent(ctx, control.RegisterDisks{Disks: []control.Disk{added}})
	return added, err
}

// RetireDisk starts to move the fragments of a disk to other disks.
func (o *Operator) RetireDisk(ctx context.Context, id topology.DiskID) error {
	_, err := o.submitIdempotent(ctx, control.RetireDisk{ID: id})
	return err
}

// ScrubDisks verifies every fragment on the given disks, or on all that are in use if ids is
// empty. The result counts the disks that could be verified, and the error names the others.
func (o *Operator) ScrubDisks(ctx context.Context, ids []topology.DiskID) (total disk.ScrubResult, err error) {
	configuration, err := o.Refresh(ctx)
	if err != nil {
		return total, err
	}
	if len(ids) == 0 {
		for _, entry := range configuration.Disks {
			if entry.State != control.DiskRetired {
				ids = append(ids, entry.ID)
			}
		}
	}
	var calls sync.WaitGroup
	var mutex sync.Mutex
	for _, id := range ids {
		calls.Go(func() {
			result, callErr := transport.CallJSON[disk.ScrubResult](ctx, o.transport, id.GetNode(), transport.LaneRequest, MethodScrubDisk, id)
			mutex.Lock()
			defer mutex.Unlock()
			if total.Add(result); callErr != nil {
				err = errors.Join(err, fmt.Errorf("disk %s: %w", id, callErr))
			}
		})
	}
	calls.Wait()
	return total, err
}
