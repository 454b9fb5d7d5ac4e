package packstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/topology"
)

// ErrParityMismatch reports intact fragments that are not the encoding of one pack.
var ErrParityMismatch = errors.New("the parity fragments do not match the data fragments")

// SelectTargets chooses the nodes for a pack of about size bytes that the other cluster writes. Congested nodes come last.
func (s *Store) SelectTargets(size int64) (Targets, error) {
	view := s.GetView()
	if view.isFull(nil) {
		return Targets{}, ErrFull
	}
	placed, _ := view.placePack(size, nil)
	targets := Targets{Relay: s.options.Transport.GetSelf(), candidates: placed.spares}
	avoided := view.selectAvoidedNodes(s.options.Scheduler.ListCongestedNodes())
	slices.SortStableFunc(targets.candidates, func(x, y candidate) int { return slices.Index(avoided, x.node) - slices.Index(avoided, y.node) })
	if index := slices.IndexFunc(targets.candidates, func(c candidate) bool { return view.findNode(c.node).isPreferred() }); index >= 0 {
		targets.Relay = targets.candidates[index].node
	}
	return targets, nil
}

// selectAvoidedNodes returns as many of congested, from its end, as leave about three quarters
// of each failure domain. A code needs every domain, so the rest of one takes all its fragments.
func (v *View) selectAvoidedNodes(congested []topology.NodeID) (avoided []topology.NodeID) {
	spareCounts := map[string]float64{}
	for _, node := range v.nodes {
		if spareCounts[node.domain] += 0.25; !node.isPreferred() {
			spareCounts[node.domain]--
		}
	}
	for _, id := range slices.Backward(congested) {
		if node := v.findNode(id); node != nil && node.isPreferred() && spareCounts[node.domain] > 0 {
			spareCounts[node.domain]--
			avoided = slices.Insert(avoided, 0, id)
		}
	}
	return avoided
}

// WriteRemote is Write at pack.QuorumRedundancy to the disks of the cluster that has chosen targets.
func (s *Store) WriteRemote(ctx context.Context, id pack.ID, data []byte, targets Targets) (pack.Layout, error) {
	chosen, _ := chooseCode(targets.candidates, s.GetView().getMaxDataCount(int64(len(data))))
	placed, failures := newPlacement(chosen, slices.Clone(targets.candidates)), map[topology.NodeID]error{}
	layout, isWritten, err := s.attemptWrite(ctx, id, data, placed, writeOptions{reservation: id.Number, redundancy: pack.QuorumRedundancy}, failures)
	if !isWritten && err == nil {
		err = fmt.Errorf("write pack %s to the other cluster: too few disks have confirmed%s", id, formatFailures(failures))
	}
	return layout, err
}

// ValidateLayout fails if a layout that the other cluster reports is malformed, or names a disk that is unknown or retiring.
func (s *Store) ValidateLayout(layout *pack.Layout) error {
	view := s.GetView()
	for index, fragment := range layout.Fragments {
		if !fragment.IsMissing() && view.GetCondition(fragment.Disk).NeedsReplacement() {
			return fmt.Errorf("fragment %d of pack %s is on disk %s, which is retiring or out of service", index, layout.ID, fragment.Disk)
		}
	}
	return checkRange(layout, 0, layout.Size)
}

// ReadVerified returns a whole pack, which must be complete, after it has compared the parity with the data. It decodes nothing.
func (s *Store) ReadVerified(ctx context.Context, layout *pack.Layout) ([]byte, error) {
	encoder, err := getCode(layout).getEncoder()
	if err != nil {
		return nil, err
	}
	buffer := make([]byte, int(layout.CellSize)*len(layout.Fragments))
	cells := slices.Collect(slices.Chunk(buffer, int(layout.CellSize)))
	err = runConcurrently(ctx, len(cells), func(ctx context.Context, index int) error {
		request := readRequest{Class: admission.GetClass(ctx), Disk: layout.Fragments[index].Disk, Fragment: layout.GetFragmentID(index)}
		for target := range slices.Chunk(cells[index], backgroundColumnSize) {
			request.Size = len(target)
			data, err := s.fetchRange(ctx, &request)
			if err != nil {
				return fmt.Errorf("read fragment %s: %w", request.Fragment, err)
			}
			request.Offset += int64(copy(target, data))
			transport.ReleasePayload(data)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if isConsistent, err := encoder.Verify(cells); err != nil || !isConsistent {
		return nil, fmt.Errorf("pack %s: %w", layout.ID, cmp.Or(err, ErrParityMismatch))
	}
	return buffer[:layout.Size], nil
}
