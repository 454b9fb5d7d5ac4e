package packstore

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/topology"
)

// selectDelegate draws the node that decodes for plan from the holders of sound fragments. That saves the
// transfer of one fragment, and spreads the work evenly however the shards' leaders are spread. It avoids the
// failure domains of the replaced fragments, which may be the only ones that can receive their successors.
// It reports false if plan needs no decoding.
func (v *View) selectDelegate(layout *pack.Layout, plan Plan) (topology.NodeID, bool) {
	isLost := func(index int) bool { return v.getFragmentCondition(layout.Fragments[index]) == ConditionLost }
	if plan.isSalvage || (len(plan.indexes) > 0 && !slices.ContainsFunc(plan.indexes, isLost)) {
		return 0, false
	}
	var holders []topology.NodeID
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
	if len(holders) == 0 {
		return 0, false
	}
	return holders[rand.IntN(len(holders))], true
}

// delegateRepair has node execute plan. If the call fails, whatever node still writes is collected as orphans.
func (s *Store) delegateRepair(ctx context.Context, node topology.NodeID, layout *pack.Layout, plan Plan, reservation uint64) (repaired pack.Layout, _ error) {
	request := repairRequest{Class: scheduler.GetClass(ctx), Layout: *layout, Reservation: reservation, Indexes: plan.indexes, KeepsHeadroom: plan.keepsHeadroom}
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
		plan.keepsHeadroom = repair.KeepsHeadroom
		repaired, err := s.executePlan(ctx, &repair.Layout, plan, repair.Reservation)
		if err == nil {
			request.Reply(codec.Encode(&repaired))
		}
		return err
	})
}
