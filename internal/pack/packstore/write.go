package packstore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/base/freelist"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/topology"
)

// encodeSliceSize is the number of bytes of a pack that are encoded in one scheduler slice.
const encodeSliceSize = 2 << 20

// Write stores data as the pack id, which the caller has reserved, and returns its layout once
// the fragments are durable with the given strength. The caller may then reuse data. Fragments
// of a write that fails, or that its shard never commits, are collected as orphans.
func (s *Store) Write(ctx context.Context, id pack.ID, data []byte, strength pack.Strength) (pack.Layout, error) {
	return s.writePack(ctx, id, data, writeOptions{reservation: id.Number, strength: strength})
}

// WriteIntoReserve is Write at full strength for a pack that replaces larger ones. It may use
// part of the reserve of full disks, so that deletes can free space in a full cluster.
func (s *Store) WriteIntoReserve(ctx context.Context, id pack.ID, data []byte) (pack.Layout, error) {
	return s.writePack(ctx, id, data, writeOptions{reservation: id.Number, mayUseReserve: !s.CanWriteFullStrength()})
}

// CanWriteFullStrength reports, without any I/O, whether enough nodes appear to be up and to have room.
func (s *Store) CanWriteFullStrength() bool { return s.GetView().canHoldCode((*nodeView).isWritable) }

func (v *View) canHoldCode(isSelected func(*nodeView) bool) bool {
	_, found := chooseCode(v.listCandidates(isSelected), 1)
	return found
}

type writeOptions struct {
	reservation        uint64
	strength           pack.Strength
	mayUseReserve      bool
	usesPackingBudgets bool
	keepsHeadroom      bool
	replicas           *Replicas          // May be nil.
	remote             *RemoteDestination // Nil for the node's own cluster.
}

func (s *Store) writePack(ctx context.Context, id pack.ID, data []byte, options writeOptions) (pack.Layout, error) {
	if len(data) == 0 {
		return pack.Layout{}, fmt.Errorf("pack %s is empty", id)
	}
	var buffer []byte
	defer func() { cellBuffers.Put(buffer) }()
	size, failures := int64(len(data)), map[topology.NodeID]error{}
	for { // Each round excludes the nodes that failed in the last, and may choose a narrower code.
		view, failureCount := s.newView(options.mayUseReserve), len(failures)
		if options.remote != nil {
			view = s.newRemoteView(options.remote.Targets)
		}
		if options.usesPackingBudgets {
			view.addPackingBudgets()
		}
		if options.keepsHeadroom {
			view = view.subtractHeadroom(size)
		}
		placed, isComplete := view.placePack(size, failures)
		if !isComplete && (options.strength == pack.FullStrength || view.isFull(failures)) {
			return pack.Layout{}, view.explainWriteFailure(id, failures)
		}
		view.preferReplicas(placed, options.replicas, s.options.Transport.GetSelf())
		cells, err := s.encodePack(ctx, placed.code, data, &buffer)
		if err != nil {
			return pack.Layout{}, err
		}
		layout := pack.Layout{
			ID: id, Size: size, Revision: options.reservation, Encoding: rand.Uint32(),
			DataCount: uint8(placed.code.dataCount), CellSize: int64(len(cells[0])), Fragments: make([]pack.Fragment, len(cells)),
		}
		d := distribution{store: s, layout: &layout, cells: cells, placement: placed, strength: options.strength, replicas: options.replicas, failures: failures, remote: options.remote}
		if options.remote != nil {
			d.sendRemoteFragments(ctx)
		} else {
			d.sendFragments(ctx, listIndexes(len(cells)))
		}
		if d.isSufficient() {
			s.counters.writtenPacks.Add(1)
			s.counters.writtenBytes.Add(uint64(size))
			if !layout.IsComplete() {
				s.counters.incompleteWrites.Add(1)
			}
			return layout, nil
		}
		s.Delete(&layout)
		if err := ctx.Err(); err != nil {
			return pack.Layout{}, err
		}
		if len(failures) == failureCount {
			return pack.Layout{}, view.explainWriteFailure(id, failures)
		}
	}
}

func listIndexes(count int) []int {
	indexes := make([]int, count)
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}

// placePack chooses the code and the candidates for a new pack. It turns to slow nodes, and then
// to those that appear to be down or without a disk, only if the others cannot hold any code.
func (v *View) placePack(size int64, failures map[topology.NodeID]error) (placed *placement, isComplete bool) {
	isPossible := func(n *nodeView) bool { return !n.isLeaving && !n.isFull }
	for _, isSelected := range []func(*nodeView) bool{(*nodeView).isPreferred, (*nodeView).isWritable, isPossible} {
		candidates := v.listCandidates(func(n *nodeView) bool { return isSelected(n) && failures[n.id] == nil })
		chosen, found := chooseCode(candidates, v.getMaxDataCount(size))
		if placed = newPlacement(chosen, candidates); found {
			return placed, true
		}
	}
	return placed, false
}

// isFull reports whether the nodes that are not full could hold no code even if they all worked.
func (v *View) isFull(failures map[topology.NodeID]error) bool {
	return !v.canHoldCode(func(n *nodeView) bool { return !n.isLeaving && !n.isFull && !errors.Is(failures[n.id], ErrFull) })
}

func (v *View) explainWriteFailure(id pack.ID, failures map[topology.NodeID]error) error {
	cause := ErrUnavailable
	if v.isFull(failures) {
		cause = ErrFull
	}
	return fmt.Errorf("write pack %s: %w%s", id, cause, formatFailures(failures))
}

func formatFailures(failures map[topology.NodeID]error) string {
	var text strings.Builder
	for _, node := range slices.Sorted(maps.Keys(failures)) {
		fmt.Fprintf(&text, "; node %s: %v", node, failures[node])
	}
	return text.String()
}

var cellBuffers freelist.Buffers

// encodePack returns the cells of data. Those that are not part of data lie in a buffer of cellBuffers, which replaces *buffer.
func (s *Store) encodePack(ctx context.Context, c code, data []byte, buffer *[]byte) ([][]byte, error) {
	if c.dataCount == 1 { // Every parity cell of such a code equals the data.
		return slices.Repeat([][]byte{data}, c.getFragmentCount()), nil
	}
	encoder, err := c.getEncoder()
	if err != nil {
		return nil, err
	}
	cellSize := (len(data) + c.dataCount - 1) / c.dataCount
	wholeSize := len(data) / cellSize * cellSize
	bufferSize := c.getFragmentCount()*cellSize - wholeSize
	cellBuffers.Put(*buffer)
	*buffer = cellBuffers.Get(bufferSize)
	clear((*buffer)[copy(*buffer, data[wholeSize:]) : c.dataCount*cellSize-wholeSize])
	cells := slices.AppendSeq(slices.Collect(slices.Chunk(data[:wholeSize], cellSize)), slices.Chunk(*buffer, cellSize))

	columns := make([][]byte, len(cells))
	for offset, step := 0, encodeSliceSize/c.dataCount; offset < cellSize && err == nil; offset += step {
		for index, cell := range cells {
			columns[index] = cell[offset:min(offset+step, cellSize)]
		}
		err = s.options.Scheduler.RunSlice(ctx, func() error { return encoder.Encode(columns) })
	}
	return cells, err
}

// Delete asks the nodes to remove the fragments of layout, and does not wait. No shard may
// refer to them now or later. A fragment whose request is lost is collected as an orphan.
func (s *Store) Delete(layout *pack.Layout) { s.DeleteReplaced(layout, new(pack.Layout)) }

// DeleteReplaced is Delete for the fragments of previous that are not part of its committed successor.
func (s *Store) DeleteReplaced(previous, successor *pack.Layout) {
	for index, fragment := range previous.Fragments {
		if id := previous.GetFragmentID(index); !fragment.IsMissing() && !successor.Contains(fragment.Disk, id) {
			s.options.Transport.Send(fragment.Disk.GetNode(), transport.LaneBackground, methodDelete, codec.Encode(&deleteRequest{Disk: fragment.Disk, Fragment: id}))
		}
	}
}
