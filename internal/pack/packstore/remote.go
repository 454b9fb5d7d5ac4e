package packstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/topology"
)

// ErrParityMismatch reports intact fragments that are not the encoding of one pack.
var ErrParityMismatch = errors.New("the parity fragments do not match the data fragments")

// FragmentAdmitter waits until a fragment may be sent to node. end is called once, when no further piece follows.
type FragmentAdmitter func(ctx context.Context, node topology.NodeID) (admitPiece PieceAdmitter, end func(), err error)

// PieceAdmitter waits until byteCount bytes of a fragment may be sent. release is
// called once, when its node has received them or with the error that prevents this.
type PieceAdmitter func(ctx context.Context, byteCount int) (release func(error), err error)

// RemoteDestination describes the other cluster to WriteRemote.
type RemoteDestination struct {
	Targets       Targets
	BeginFragment FragmentAdmitter
}

// ListTargets returns the nodes of this cluster that can take a fragment. It fails if they can hold no code.
func (s *Store) ListTargets() (targets Targets, _ error) {
	view := s.GetView()
	if view.isFull(nil) {
		return Targets{}, ErrFull
	}
	if !view.canHoldCode((*nodeView).isWritable) {
		return Targets{}, ErrUnavailable
	}
	for _, node := range view.nodes {
		if node.isWritable() {
			targets.nodes = append(targets.nodes, target{node: node.id, domain: node.domain, availableBytes: node.availableBytes, isSlow: node.isSlow})
		}
	}
	return targets, nil
}

// newRemoteView adds to targets which nodes have been late for this node's writes.
func (s *Store) newRemoteView(targets Targets) *View {
	view := &View{minCellSize: s.options.MinCellSize}
	for _, t := range targets.nodes {
		isSlow := t.isSlow || s.slowWriters.isSlow(stragglerKey{node: t.node})
		view.nodes = append(view.nodes, nodeView{id: t.node, domain: t.domain, availableBytes: t.availableBytes, isSlow: isSlow})
	}
	return view
}

// WriteRemote is Write at pack.QuorumStrength to the disks of the other cluster, which has reserved id.
func (s *Store) WriteRemote(ctx context.Context, id pack.ID, data []byte, destination *RemoteDestination) (pack.Layout, error) {
	var prober sync.WaitGroup
	defer prober.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	prober.Go(func() { s.probeDelays(ctx, destination.Targets) })
	return s.writePack(ctx, id, data, writeOptions{reservation: id.Number, strength: pack.QuorumStrength, remote: destination})
}

// ValidateLayout fails unless the result of the other cluster's WriteRemote has pack.QuorumStrength in this
// node's view, within the limits of its code, and names no disk that is retiring or out of service.
func (s *Store) ValidateLayout(layout *pack.Layout) error {
	if layout.DataCount == 0 || layout.GetParityCount() < minParityCount || len(layout.Fragments) > maxFragmentCount || layout.Revision != layout.ID.Number {
		return fmt.Errorf("pack %s has the invalid code %s or revision %d", layout.ID, getCode(layout), layout.Revision)
	}
	view := s.GetView()
	d := distribution{layout: layout, placement: newPlacement(getCode(layout), nil), strength: pack.QuorumStrength}
	for index, fragment := range layout.Fragments {
		if fragment.IsMissing() {
			continue
		}
		if view.getFragmentCondition(fragment).NeedsReplacement() {
			return fmt.Errorf("fragment %d of pack %s is on disk %s, which is retiring or out of service", index, layout.ID, fragment.Disk)
		}
		holder := candidate{node: fragment.Disk.GetNode(), domain: view.findNode(fragment.Disk.GetNode()).domain}
		if !d.placement.isPermitted(index, holder) {
			return fmt.Errorf("fragment %d of pack %s exceeds the limit of node %s or of failure domain %q", index, layout.ID, holder.node, holder.domain)
		}
		d.placement.holders[index] = []candidate{holder}
	}
	if !d.isSufficient() {
		return fmt.Errorf("pack %s lacks %d of %d fragments, so it would not survive the loss of a failure domain", layout.ID, layout.CountMissing(), len(layout.Fragments))
	}
	return checkRange(layout, 0, layout.Size)
}

// ReadVerified returns the bytes of a complete pack after it has compared the parity with the data. It decodes
// nothing. With ErrParityMismatch it returns no bytes.
func (s *Store) ReadVerified(ctx context.Context, layout *pack.Layout) ([]byte, error) {
	encoder, err := getCode(layout).getEncoder()
	if err != nil {
		return nil, err
	}
	buffer := make([]byte, int(layout.CellSize)*len(layout.Fragments))
	cells := slices.Collect(slices.Chunk(buffer, int(layout.CellSize)))
	for offset := 0; offset < int(layout.CellSize); offset += backgroundColumnSize {
		column := make([][]byte, len(cells))
		err := runConcurrently(ctx, len(cells), func(ctx context.Context, index int) error {
			column[index] = cells[index][offset:min(offset+backgroundColumnSize, len(cells[index]))]
			request := readRequest{Class: scheduler.GetClass(ctx), Disk: layout.Fragments[index].Disk, Fragment: layout.GetFragmentID(index), Offset: int64(offset), Size: len(column[index])}
			data, err := s.fetchRange(ctx, &request)
			if err != nil {
				return fmt.Errorf("read fragment %s: %w", request.Fragment, err)
			}
			copy(column[index], data)
			transport.ReleasePayload(data)
			return nil
		})
		if err == nil {
			err = s.options.Scheduler.RunSlice(ctx, func() error {
				if isConsistent, err := encoder.Verify(column); !isConsistent {
					return fmt.Errorf("pack %s: %w", layout.ID, cmp.Or(err, ErrParityMismatch))
				}
				return nil
			})
		}
		if err != nil {
			return nil, err
		}
	}
	return buffer[:layout.Size], nil
}
