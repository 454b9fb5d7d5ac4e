package packstore

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/topology"
)

// A fragment is late once it has taken lateFactor times as long as the median fragment of its
// pack, plus the slack of its class. Giving up on it costs a repair, so the bound is generous.
const (
	lateFactor      = 3
	userSlack       = 50 * time.Millisecond
	backgroundSlack = 500 * time.Millisecond
	// userSlackPerByte applies beyond the size of an inline body, because a repair reads the whole pack.
	userSlackPerByte = 100 * time.Nanosecond
	// A fragment for the other cluster also goes to a spare node once it has taken hedgeSlack longer than
	// hedgeFactor times the median one. That costs one fragment, and a repair would read the whole pack.
	hedgeFactor = 2.5
	hedgeSlack  = 50 * time.Millisecond
)

// distribution sends some or all fragments of one pack to their nodes.
type distribution struct {
	store     *Store
	layout    *pack.Layout // Receives each fragment that becomes durable, under layout.Revision.
	cells     [][]byte
	placement *placement
	strength  pack.Strength
	replicas  *Replicas                 // May be nil.
	failures  map[topology.NodeID]error // Receives the nodes that failed.
	// damagedOffsets lists, by index, the blocks that a cell lacks.
	damagedOffsets map[int][]int64
	remote         *RemoteDestination // Nil for the node's own cluster.
}

type sendResult struct {
	index  int
	target candidate
	disk   topology.DiskID
	err    error
}

// sendFragments sends the fragments at indexes. It sends a failed or late one to a spare node as
// well, cancels the slower attempt, and returns when all are durable, when no attempt is left, or when the strength permits
// abandoning the late ones. It does not use the cells after it returns.
func (d *distribution) sendFragments(ctx context.Context, indexes []int) {
	ctx, cancel := context.WithCancel(ctx)
	var senders sync.WaitGroup
	defer senders.Wait()
	defer cancel()

	results := make(chan sendResult, len(d.placement.spares))
	start, pendingCount, writtenCount := time.Now(), 0, 0
	var lateDuration atomic.Int64                         // After which an attempt is late. Zero until the median fragment is durable.
	var hasFallbackCode atomic.Bool                       // Whether the pack can be written without the nodes of all pending attempts.
	cancels := make([][]context.CancelFunc, len(d.cells)) // Of the attempts, by index.
	startAttempt := func(index int) {
		if d.remote != nil {
			d.store.delays.sortCandidates(d.placement.spares)
		}
		if target, found := d.placement.assignSpare(index); found {
			id := d.layout.GetFragmentID(index)
			id.Reservation = d.layout.Revision
			pendingCount++
			attemptStart := time.Now()
			mayAbandon := func() bool {
				limit := time.Duration(lateDuration.Load())
				return hasFallbackCode.Load() && limit > 0 && time.Since(attemptStart) >= limit
			}
			attemptContext, cancelAttempt := context.WithCancel(ctx)
			cancels[index] = append(cancels[index], cancelAttempt)
			senders.Go(func() {
				disk, err := d.store.sendFragment(attemptContext, target, id, d.cells[index], d.damagedOffsets[index], d.newSharedCell(target.node, index), mayAbandon, d.beginFragment)
				results <- sendResult{index, target, disk, err}
			})
		}
	}
	for _, index := range indexes {
		startAttempt(index)
	}

	var deadline, hedgeDeadline <-chan time.Time
	isLate := false
	for pendingCount > 0 && writtenCount < len(indexes) && ctx.Err() == nil {
		select {
		case result := <-results:
			pendingCount--
			if d.isWritten(result.index) {
				continue
			}
			if result.err != nil {
				d.failures[result.target.node] = result.err
				d.placement.removeHolder(result.index, result.target)
				startAttempt(result.index)
				continue
			}
			for _, cancelAttempt := range cancels[result.index] {
				cancelAttempt()
			}
			if d.recordFragment(result); !isLate {
				d.store.slowWriters.observeTiming(stragglerKey{node: result.target.node}, start, false)
			}
			hasFallbackCode.Store(d.canWrittenNodesHoldCode())
			if writtenCount++; writtenCount == d.getMedianRank(len(indexes)) {
				medianDuration := time.Since(start)
				lateDuration.Store(int64(lateFactor*medianDuration + getSlack(ctx, d.layout.Size)))
				deadline = time.After((lateFactor-1)*medianDuration + getSlack(ctx, d.layout.Size))
				if d.remote != nil {
					hedgeDeadline = time.After(time.Duration((hedgeFactor-1)*float64(medianDuration)) + hedgeSlack)
				}
			}
		case <-hedgeDeadline:
			for _, index := range indexes {
				if !d.isWritten(index) {
					startAttempt(index)
				}
			}
		case <-deadline:
			isLate = true
			for _, index := range indexes {
				if holders := d.placement.holders[index]; !d.isWritten(index) && len(holders) > 0 {
					d.store.slowWriters.observeTiming(stragglerKey{node: holders[0].node}, start, true)
					if !d.isSufficient() {
						startAttempt(index)
					}
				}
			}
		}
		if isLate && d.isSufficient() {
			return
		}
	}
}

// beginFragment implements FragmentAdmitter.
func (d *distribution) beginFragment(ctx context.Context, node topology.NodeID) (admitPiece PieceAdmitter, end func(), err error) {
	if d.remote != nil {
		return d.remote.BeginFragment(ctx, node)
	}
	return func(ctx context.Context, byteCount int) (func(error), error) {
		credit, err := d.store.acquireCredit(ctx, node, byteCount)
		return credit.Release, err
	}, func() {}, nil
}

func getSlack(ctx context.Context, packSize int64) time.Duration {
	if scheduler.GetClass(ctx) == scheduler.ClassUser {
		return min(userSlack+time.Duration(max(packSize-object.ChunkSize, 0))*userSlackPerByte, backgroundSlack)
	}
	return backgroundSlack
}

func (d *distribution) recordFragment(result sendResult) {
	d.layout.Fragments[result.index] = pack.Fragment{Disk: result.disk, Reservation: d.layout.Revision, IsDamaged: len(d.damagedOffsets[result.index]) > 0}
	d.placement.holders[result.index] = []candidate{result.target}
}

func (d *distribution) isWritten(index int) bool {
	fragment := d.layout.Fragments[index]
	return !fragment.IsMissing() && fragment.Reservation == d.layout.Revision
}

// canWrittenNodesHoldCode reports whether any code fits on the nodes on which d has made a fragment durable.
func (d *distribution) canWrittenNodesHoldCode() bool {
	var candidates []candidate
	for index, holders := range d.placement.holders {
		if d.isWritten(index) {
			candidates = append(candidates, holders[0])
		}
	}
	_, found := chooseCode(candidates, replicationCode.dataCount)
	return found
}

// isSufficient reports whether the fragments that d has written have its strength.
func (d *distribution) isSufficient() bool {
	writtenCount, largestDomainCount, domainCounts := 0, 0, map[string]int{}
	for index, holders := range d.placement.holders {
		if d.isWritten(index) {
			writtenCount++
			domainCounts[holders[0].domain]++
			largestDomainCount = max(largestDomainCount, domainCounts[holders[0].domain])
		}
	}
	if d.strength == pack.FullStrength {
		return writtenCount == len(d.layout.Fragments)
	}
	return writtenCount-largestDomainCount >= int(d.layout.DataCount)
}
