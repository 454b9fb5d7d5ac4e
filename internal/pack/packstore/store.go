// Package packstore writes, reads and repairs packs on the disks of one cluster.
//
// A writer chooses the code and one node for each fragment. The node chooses
// the disk, because only it knows the current state of its disks.
package packstore

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/pack/disk"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/topology"
)

const defaultMinCellSize = 128 << 10

var (
	// ErrUnavailable reports that too few fragments could be read or written. A reader's
	// layout may be out of date, so it should look its row up again.
	ErrUnavailable = errors.New("too few fragments of the pack are available")
	// ErrFull reports that too few nodes have room for a pack.
	ErrFull = transport.NewError(600, "too few nodes have room on their pack disks")
)

// Options configures a Store. Only MinCellSize is optional.
type Options struct {
	Transport *transport.Transport
	Disks     *disk.Set
	Scheduler *scheduler.Scheduler
	Logger    *slog.Logger
	// MinCellSize limits the number of data fragments of a small pack, so that a body
	// seldom spans disks. It must be at least 64.
	MinCellSize int
}

// Store is one node's access to the packs of its cluster. It also serves the node's disks to
// the others. Its methods are safe for concurrent use, and run in the scheduler class of their ctx.
type Store struct {
	options Options
	peers   peerTable
	// Slow syncs do not imply slow reads. Writes are tracked by node and reads by disk.
	slowWriters, slowReaders stragglerTable

	hedging, bulkHedging hedgePolicy
	incoming             incomingTable
	grants               grantTable
	inflow               *scheduler.Inflow
	counters             counters
	spaceReport          atomic.Pointer[SpaceReport]

	// repairMemory and layoutMemory bound the cells that the node rebuilds in scheduler.ClassRepair and in other classes.
	repairMemory, layoutMemory *semaphore.Weighted
	repairColumns              *semaphore.Weighted

	context    context.Context // Canceled by Close.
	cancel     context.CancelFunc
	mutex      sync.Mutex // Orders startGoroutine and Close.
	goroutines sync.WaitGroup
}

type counters struct {
	writtenPacks, writtenBytes, incompleteWrites atomic.Uint64
	sharedBytes                                  atomic.Uint64
	readBytes, decodedReads, hedgedReads         atomic.Uint64
}

// Statistics holds the counters of a Store. Bytes are those of packs, without parity.
type Statistics struct {
	WrittenPacks     uint64
	WrittenBytes     uint64
	IncompleteWrites uint64 // Returned with a missing fragment.
	SharedBytes      uint64 // Of fragments, which their nodes built from their own copies.
	ReadBytes        uint64
	DecodedReads     uint64 // Ranges that were restored from other fragments.
	HedgedReads      uint64 // Ranges for which other fragments were requested because of a delay.
}

// New registers the handlers of a store. It has no peers until SetMembers.
func New(options Options) *Store {
	options.MinCellSize = cmp.Or(options.MinCellSize, defaultMinCellSize)
	s := &Store{options: options}
	s.context, s.cancel = context.WithCancel(context.Background())
	s.repairMemory, s.layoutMemory = semaphore.NewWeighted(2*maxRepairCharge), semaphore.NewWeighted(maxRepairCharge)
	s.repairColumns = semaphore.NewWeighted(maxRepairColumnBytes)
	s.peers.peers = map[topology.NodeID]*peer{}
	s.slowWriters.stragglers, s.slowReaders.stragglers = map[stragglerKey]straggler{}, map[stragglerKey]straggler{}
	s.hedging.minDelay, s.bulkHedging.minDelay = minHedgeDelay, minBulkHedgeDelay
	s.incoming.streams = map[uint64]*incomingStream{}
	s.inflow = options.Scheduler.NewInflow(func() int { return len(options.Disks.List()) })
	options.Transport.Handle(methodRequestGrant, s.handleRequestGrant)
	options.Transport.Handle(methodReturnGrant, s.handleReturnGrant)
	options.Transport.Handle(methodWrite, s.handleWrite)
	options.Transport.Handle(methodAppend, s.handleAppend)
	options.Transport.Handle(methodAbort, s.handleAbort)
	options.Transport.Handle(methodProgress, s.handleProgress)
	options.Transport.Handle(methodRead, s.handleRead)
	options.Transport.Handle(methodDelete, s.handleDelete)
	options.Transport.Handle(methodReport, s.handleReport)
	options.Transport.Handle(methodRepair, s.handleRepair)
	return s
}

// Close stops serving and waits for the disk operations in progress.
func (s *Store) Close() {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.goroutines.Wait()
}

// GetStatistics returns the current counters.
func (s *Store) GetStatistics() Statistics {
	c := &s.counters
	return Statistics{
		WrittenPacks: c.writtenPacks.Load(), WrittenBytes: c.writtenBytes.Load(), IncompleteWrites: c.incompleteWrites.Load(),
		SharedBytes: c.sharedBytes.Load(), ReadBytes: c.readBytes.Load(), DecodedReads: c.decodedReads.Load(), HedgedReads: c.hedgedReads.Load(),
	}
}

// startGoroutine runs function on a goroutine that Close waits for, unless the store is closed.
func (s *Store) startGoroutine(function func()) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.context.Err() != nil {
		return false
	}
	s.goroutines.Go(function)
	return true
}
