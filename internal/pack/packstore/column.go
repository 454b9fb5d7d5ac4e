package packstore

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/disk"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/topology"
)

// columnRead reads one column of a pack, which is the same short range of each fragment.
// Any dataCount cells of a column restore the others.
type columnRead struct {
	store   *Store
	layout  *pack.Layout
	offset  int64
	size    int
	targets []cellTarget

	states       []cellState
	cells        [][]byte
	results      chan cellResult
	pendingCount int
	isDecoding   bool // Fragments other than the targets may be requested.
	hasLostRange bool // A fragment has failed with errRangeLost.
	failures     map[topology.NodeID]error
}

type cellState uint8

const (
	cellUnrequested cellState = iota
	cellPending
	cellLate // Pending, but no longer counted on.
	cellReceived
	cellFailed
)

type cellResult struct {
	index int
	data  []byte
	err   error
}

func (r *columnRead) fillTargets(ctx context.Context) error {
	if scheduler.GetClass(ctx) == scheduler.ClassRepair {
		size := int64(r.size) * int64(r.layout.DataCount)
		if err := r.store.repairColumns.Acquire(ctx, size); err != nil {
			return err
		}
		defer r.store.repairColumns.Release(size)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	fragmentCount := len(r.layout.Fragments)
	r.states, r.cells, r.results = make([]cellState, fragmentCount), make([][]byte, fragmentCount), make(chan cellResult, fragmentCount)
	defer r.releaseCells()
	// Any fragment of a replicated pack is as good as the first, which spreads the reads of a hot body.
	r.isDecoding = r.layout.DataCount == 1 || slices.ContainsFunc(r.targets, func(target cellTarget) bool { return !r.isResponsive(target.index) })

	start, isUser := time.Now(), scheduler.GetClass(ctx) == scheduler.ClassUser
	hedgeDelay := backgroundHedgeDelay
	if isUser {
		hedgeDelay = r.getHedgePolicy().getDelay()
	}
	hedgeTimer := time.NewTimer(hedgeDelay)
	defer hedgeTimer.Stop()
	for !r.isComplete() {
		if r.requestCells(ctx); r.pendingCount == 0 || time.Since(start) > streamTimeout {
			return fmt.Errorf("read pack %s: %w%s", r.layout.ID, ErrUnavailable, formatFailures(r.failures))
		}
		select {
		case result := <-r.results:
			r.recordResult(result)
		case <-hedgeTimer.C:
			if time.Since(start) >= maxHedgeDelay || r.getHedgePolicy().admitHedge(int(r.layout.DataCount)) {
				r.startHedge()
			}
			hedgeTimer.Reset(max(hedgeDelay, min(time.Since(start), maxHedgeDelay)))
		case <-ctx.Done():
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	if isUser {
		r.observeTimings(start)
	}
	return r.copyToTargets(ctx)
}

func (r *columnRead) releaseCells() {
	for index, state := range r.states {
		if state == cellReceived {
			transport.ReleasePayload(r.cells[index])
		}
	}
}

func (r *columnRead) getHedgePolicy() *hedgePolicy {
	if r.size > disk.PieceSize {
		return &r.store.bulkHedging
	}
	return &r.store.hedging
}

func (r *columnRead) isResponsive(index int) bool {
	fragment := r.layout.Fragments[index]
	return !fragment.IsDamaged && r.store.peers.isResponsive(fragment.Disk) && !r.store.slowReaders.isSlow(stragglerKey{fragment.Disk.GetNode(), fragment.Disk})
}

func (r *columnRead) countCells(state cellState) (count int) {
	for _, other := range r.states {
		if other == state {
			count++
		}
	}
	return count
}

func (r *columnRead) isComplete() bool {
	return r.countCells(cellReceived) >= int(r.layout.DataCount) ||
		!slices.ContainsFunc(r.targets, func(target cellTarget) bool { return r.states[target.index] != cellReceived })
}

// requestCells requests the targets, or enough cells to decode them.
func (r *columnRead) requestCells(ctx context.Context) {
	if !r.isDecoding {
		for _, target := range r.targets {
			if r.states[target.index] == cellUnrequested {
				r.requestCell(ctx, target.index)
			}
		}
		return
	}
	for r.countCells(cellPending)+r.countCells(cellReceived) < int(r.layout.DataCount) {
		index, found := r.selectSource()
		if !found {
			return
		}
		r.requestCell(ctx, index)
	}
}

// selectSource returns an unrequested fragment: the node's own, or else a random responsive one, or else any.
func (r *columnRead) selectSource() (bestIndex int, found bool) {
	bestRank, rotation := 0, rand.IntN(len(r.states))
	for number := range r.states {
		index := (number + rotation) % len(r.states)
		fragment, rank := r.layout.Fragments[index], 2
		switch {
		case r.states[index] != cellUnrequested || fragment.IsMissing():
			continue
		case !r.isResponsive(index):
			rank = 1
		case fragment.Disk.GetNode() == r.store.options.Transport.GetSelf():
			rank = 3
		}
		if rank > bestRank {
			bestIndex, bestRank = index, rank
		}
	}
	return bestIndex, bestRank > 0
}

func (r *columnRead) requestCell(ctx context.Context, index int) {
	r.states[index] = cellPending
	r.pendingCount++
	request := readRequest{Class: scheduler.GetClass(ctx), Disk: r.layout.Fragments[index].Disk, Fragment: r.layout.GetFragmentID(index), Offset: r.offset, Size: r.size}
	go func() {
		data, err := r.store.fetchRange(ctx, &request)
		r.results <- cellResult{index, data, err}
	}()
}

func (s *Store) fetchRange(ctx context.Context, request *readRequest) (data []byte, err error) {
	node := request.Disk.GetNode()
	credit, err := s.acquireCredit(ctx, node, request.Size)
	if err != nil {
		return nil, err
	}
	data, err = s.options.Transport.Call(ctx, node, selectLane(request.Class, request.Size), methodRead, codec.Encode(request))
	switch {
	case err != nil && ctx.Err() == nil:
		s.peers.observeFailure(node, err)
	case err == nil && len(data) != request.Size+serviceTimeSize:
		err = fmt.Errorf("the reply has %d bytes, expected %d", len(data), request.Size+serviceTimeSize)
	case err == nil:
		credit.ExcludeServiceTime(time.Duration(binary.LittleEndian.Uint64(data[request.Size:])))
		data = data[:request.Size]
	}
	credit.Release(err)
	return data, err
}

func (r *columnRead) recordResult(result cellResult) {
	r.pendingCount--
	if result.err == nil {
		r.states[result.index], r.cells[result.index] = cellReceived, result.data
		return
	}
	if r.failures == nil {
		r.failures = map[topology.NodeID]error{}
	}
	r.failures[r.layout.Fragments[result.index].Disk.GetNode()] = result.err
	r.states[result.index], r.isDecoding = cellFailed, true
	r.hasLostRange = r.hasLostRange || errors.Is(result.err, errRangeLost)
}

func (r *columnRead) startHedge() {
	if r.countCells(cellLate) == 0 {
		r.store.counters.hedgedReads.Add(1)
	}
	r.isDecoding = true
	for index, state := range r.states {
		if state == cellPending {
			r.states[index] = cellLate
		}
	}
}

// observeTimings counts a node as late only if requests that were sent after its own have overtaken it.
func (r *columnRead) observeTimings(start time.Time) {
	if r.countCells(cellLate) == 0 {
		r.getHedgePolicy().observeLatency(time.Since(start))
	}
	for index, state := range r.states {
		if state == cellReceived || state == cellLate {
			id := r.layout.Fragments[index].Disk
			r.store.slowReaders.observeTiming(stragglerKey{id.GetNode(), id}, start, state == cellLate)
		}
	}
}

func (r *columnRead) copyToTargets(ctx context.Context) error {
	var absentIndexes []int
	for _, target := range r.targets {
		switch {
		case r.states[target.index] == cellReceived:
			copy(target.data, r.cells[target.index])
		case r.layout.DataCount == 1:
			copy(target.data, r.cells[slices.Index(r.states, cellReceived)])
		default:
			r.cells[target.index], absentIndexes = target.data[:0], append(absentIndexes, target.index)
		}
	}
	if len(absentIndexes) == 0 {
		return nil
	}
	r.store.counters.decodedReads.Add(1)
	return r.store.options.Scheduler.RunSlice(ctx, func() error { return getCode(r.layout).restoreCells(r.cells, absentIndexes) })
}
