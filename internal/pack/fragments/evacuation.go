package fragments

import (
	"context"
	"errors"
	"slices"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/pack/packstore"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/topology"
)

// newEvacuationTask returns the task that retires the evacuating disks of the cluster.
//
// A disk that is out of service cannot name the fragments whose commit is in flight. A pack survives the loss of those on
// one node. If more nodes are evacuated, the task first aborts all such commits, once for each of their disks that it finds out of service.
func (s *Service) newEvacuationTask() func(context.Context) error {
	var fenced []topology.DiskID
	return func(ctx context.Context) error {
		configuration := s.options.Control.GetConfiguration()
		view, evacuating := s.options.Packs.GetView(), configuration.ListEvacuatingDisks()
		evacuating = slices.DeleteFunc(evacuating, func(id topology.DiskID) bool { return id.GetNode().GetSite() != s.site })
		lost := slices.DeleteFunc(slices.Clone(evacuating), func(id topology.DiskID) bool { return view.GetCondition(id) != packstore.ConditionLost })
		spansNodes := slices.ContainsFunc(evacuating, func(id topology.DiskID) bool { return id.GetNode() != evacuating[0].GetNode() })
		if spansNodes && slices.ContainsFunc(lost, func(id topology.DiskID) bool { return !slices.Contains(fenced, id) }) {
			if err := s.abortReservations(ctx); err != nil {
				return err
			}
		}
		fenced = lost
		return s.finishEvacuations(ctx, configuration, view, evacuating)
	}
}

func (s *Service) abortReservations(ctx context.Context) error {
	if s.options.Control.GetConfiguration().ClusterVersion < release.VersionKeyUnits {
		return nil
	}
	for _, shard := range s.listShards() {
		numbers, err := callShard[[]uint64](ctx, s, shard, methodListReservations, tableRequest{})
		if err == nil && len(numbers) > 0 {
			_, err = callShard[struct{}](ctx, s, shard, methodRelease, tableRequest{Reservations: numbers})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// finishEvacuations retires those of disks on which no pack has a fragment. A disk that is out of service
// may return with all its files, however long it has been away, so only an operator can give those up.
func (s *Service) finishEvacuations(ctx context.Context, configuration *control.Configuration, view *packstore.View, disks []topology.DiskID) (failures error) {
	for _, id := range disks {
		unrecoverableCount, isSettled, err := s.checkEvacuation(ctx, id)
		isEmpty := isSettled && unrecoverableCount == 0
		if isEmpty && view.GetCondition(id) != packstore.ConditionLost { // The disk knows the fragments whose commit is in flight.
			isEmpty, err = transport.CallJSON[bool](ctx, s.options.Transport, id.GetNode(), transport.LaneBackground, methodCheckEvacuated, id)
		}
		if isEmpty {
			err = s.submitCommand(ctx, configuration.PlanEvacuationEnd(id))
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

// CountBlockingFragments returns the number of fragments that the evacuation of a
// disk can neither move nor rebuild. It returns zero while any others remain to be moved.
func (s *Service) CountBlockingFragments(ctx context.Context, id topology.DiskID) (int, error) {
	unrecoverableCount, isSettled, err := s.checkEvacuation(ctx, id)
	if !isSettled {
		return 0, err
	}
	return unrecoverableCount, nil
}

// checkEvacuation reports whether all but unrecoverableCount committed fragments have left a disk.
// The disk of a leaving node also answers for the node's disks that others have displaced from the control group's list.
func (s *Service) checkEvacuation(ctx context.Context, id topology.DiskID) (unrecoverableCount int, isSettled bool, err error) {
	configuration, disks := s.options.Control.GetConfiguration(), []topology.DiskID{id}
	isLeaving := slices.Contains(configuration.Leaving, id.GetNode())
	addPage := func(page placedPage) bool {
		for _, other := range page.NodeDisks {
			if isLeaving && configuration.FindDisk(other) == nil && !slices.Contains(disks, other) {
				disks = append(disks, other)
			}
		}
		unrecoverableCount += page.UnrecoverableCount
		isSettled = page.UnrecoverableCount == len(page.Fragments)
		return isSettled
	}
	for index := 0; index < len(disks); index++ { //nolint:intrange // addPage appends to disks.
		for _, shard := range s.listShards() {
			if err := s.scanPlaced(ctx, shard, disks[index], addPage); err != nil || !isSettled {
				return 0, false, err
			}
		}
	}
	return unrecoverableCount, true, nil
}

func (s *Service) handleCheckEvacuated(ctx context.Context, _ topology.NodeID, id topology.DiskID) (bool, error) {
	ctx, d := scheduler.WithClass(ctx, scheduler.ClassRepair), s.options.Disks.Find(id)
	if d == nil || !d.IsSealed() {
		return false, nil
	}
	if err := (collector{s, d, id}).collectNow(ctx); err != nil {
		return false, err
	}
	for _, shard := range s.listShards() {
		if ids, err := d.ListFragments(ctx, shard); err != nil || len(ids) > 0 {
			return false, err
		}
	}
	err := d.CheckAttached(id) // A mount point without its disk is empty too.
	return err == nil, err
}
