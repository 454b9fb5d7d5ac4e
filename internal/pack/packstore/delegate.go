package packstore

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/codec"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/topology"
)

// listDelegates returns the nodes that may decode for plan, in random order. They hold sound fragments, which saves the
// transfer of one fragment, and spreads the work evenly however the shards' leaders are spread. It avoids the
// failure domains of the replaced fragments, which may be the only ones that can receive their successors.
// It returns none if plan needs no decoding.
func (v *View) listDelegates(layout *pack.Layout, plan Plan) (holders []topology.NodeID) {
	isLost := func(index int) bool { return v.getFragmentCondition(layout.Fragments[index]) == ConditionLost }
	if plan.isSalvage || len(plan.indexes) > 0 && !slices.ContainsFunc(plan.indexes, isLost) {
		return nil
	}
	for _, fragment := range layout.Fragments {
		holder := v.findNode(fragment.Disk.GetNode())
		sharesDomain := func(index int) bool {
			replaced := v.findNode(layout.Fragments[index].Disk.GetNode())
			return replaced != nil && replaced.domain == holder.domain
		}
		if v.getFragmentCondition(fragment) == ConditionSound && !holder.isSlow && !slices.ContainsFunc(plan.indexes, sharesDomain) {
			holders = append(holders, holder.id)
		}
	}
	rand.Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
	return holders
}

// selectDelegate returns the less busy of the first two nodes. Each node decodes at a limited
// rate, so the longest queue decides when the repair of a lost node ends.
func (s *Store) selectDelegate(ctx context.Context, nodes []topology.NodeID) topology.NodeID {
	selected, minPendingBytes := nodes[0], int64(math.MaxInt64)
	for _, node := range nodes[:min(len(nodes), 2)] {
		if report, err := s.fetchReport(ctx, node); err == nil && report.PendingRepairBytes < minPendingBytes {
			selected, minPendingBytes = node, report.PendingRepairBytes
		}
	}
	return selected
}

// delegateRepair has node execute plan. If the call fails, whatever node still writes is collected as orphans.
func (s *Store) delegateRepair(ctx context.Context, node topology.NodeID, layout *pack.Layout, plan Plan, reservation uint64) (repaired pack.Layout, _ error) {
	request := repairRequest{Class: admission.GetClass(ctx), Layout: *layout, Reservation: reservation, Indexes: plan.indexes}
	if plan.placement != nil {
		request.Spares, request.Holders = plan.placement.spares, plan.placement.holders
	}
	ctx, cancel := context.WithTimeout(ctx, maxStreamDuration)
	defer cancel()
	reply, err := s.options.Transport.Call(ctx, node, transport.LaneBackground, methodRepair, codec.Encode(&request))
	if err != nil {
		return repaired, fmt.Errorf("repair pack %s on node %s: %w", layout.ID, node, err)
	}
	_, err = repaired.UnmarshalMsg(reply)
	return repaired, err
}

func (s *Store) handleRepair(request *transport.Request) {
	s.serveRequest(request, func() error {
		var repair repairRequest
		if _, err := repair.UnmarshalMsg(request.Payload); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(s.newContext(repair.Class), maxStreamDuration)
		defer cancel()
		defer context.AfterFunc(request.GetContext(), cancel)()
		plan := Plan{indexes: repair.Indexes, placement: &placement{code: getCode(&repair.Layout), spares: repair.Spares, holders: repair.Holders}}
		repaired, err := s.executePlan(ctx, &repair.Layout, plan, repair.Reservation)
		if err == nil {
			request.Reply(codec.Encode(&repaired))
		}
		return err
	})
}
