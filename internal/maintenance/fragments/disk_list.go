package fragments

import (
	"context"
	"errors"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/storage/pack/packstore"
	"github.com/epochstore/epochstore/internal/topology"
)

// registerDisks adds the new disks of the whole cluster to the control group's list, in one command.
func (s *Service) registerDisks(ctx context.Context) error {
	configuration := s.options.Control.GetConfiguration()
	var command control.RegisterDisks
	for id, directory := range s.options.Packs.GetView().ListDisks() {
		if listed := configuration.FindDisk(id); listed == nil || listed.Directory != directory {
			command.Disks = append(command.Disks, control.Disk{ID: id, Directory: directory})
		}
	}
	if len(command.Disks) == 0 {
		return nil
	}
	return s.submitCommand(ctx, command)
}

// submitCommand ignores the failures after which the next run of a task plans anew.
func (s *Service) submitCommand(ctx context.Context, command control.Command) error {
	_, err := s.options.Control.Submit(ctx, command)
	if errors.Is(err, control.ErrUnavailable) || errors.Is(err, control.ErrOutcomeUnknown) || errors.Is(err, control.ErrConflict) {
		return nil
	}
	return err
}

// finishEvacuations retires the evacuating disks that no pack needs any more.
func (s *Service) finishEvacuations(ctx context.Context) (failures error) {
	for _, id := range s.options.Control.GetConfiguration().ListEvacuatingDisks() {
		if id.GetNode().GetSite() != s.site {
			continue
		}
		isEvacuated, err := s.checkEvacuated(ctx, id)
		if isEvacuated {
			err = s.submitCommand(ctx, control.FinishDiskEvacuation{ID: id})
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

// checkEvacuated asks the shards for committed fragments on a disk, and then the disk
// itself, unless it is lost, for fragments whose commit is still in flight.
func (s *Service) checkEvacuated(ctx context.Context, id topology.DiskID) (bool, error) {
	for _, shard := range s.listShards() {
		for request := (tableRequest{Disk: id, OmitsLost: true}); ; {
			page, err := callShard[placedPage](ctx, s, shard, methodListPlaced, request)
			if err != nil || len(page.Fragments) > 0 {
				return false, err
			}
			if request.FromNumber = page.NextNumber; page.NextNumber == 0 {
				break
			}
		}
	}
	if s.options.Packs.GetView().GetCondition(id) == packstore.ConditionLost {
		return true, nil
	}
	return transport.CallJSON[bool](ctx, s.options.Transport, id.GetNode(), transport.LaneBackground, methodCheckEvacuated, id)
}

func (s *Service) handleCheckEvacuated(ctx context.Context, _ topology.NodeID, id topology.DiskID) (bool, error) {
	ctx, d := scheduler.WithClass(ctx, scheduler.ClassRepair), s.options.Disks.Find(id)
	if d == nil || !d.IsSealed() {
		return false, nil
	}
	for _, shard := range s.listShards() {
		if _, err := (collector{s, d, id}).compareShard(ctx, shard); err != nil {
			return false, err
		}
		if ids, err := d.ListFragments(ctx, shard); err != nil || len(ids) > 0 {
			return false, err
		}
	}
	return true, nil
}
