// Package packwriter writes packs for one shard.
//
// A caller takes a Pack from Writer.Open, adds bodies to it and calls Commit. It then stores the
// bodies' extents in rows, with as many commands as it needs, and calls Close. A pack that no row
// refers to by then is dropped. If the caller crashes, the shard's leader closes the pack after HoldTimeout.
package packwriter

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// HoldTimeout is how long a reservation or an open pack may be idle before the leader releases it.
	HoldTimeout = 10 * time.Minute
	// ShortHoldTimeout replaces HoldTimeout for a written pack while an operator compacts. A writer that is still alive then writes its bodies again.
	ShortHoldTimeout = 10 * time.Second
	// maxReservationAge leaves the rest of HoldTimeout to fill and commit a pack.
	maxReservationAge = HoldTimeout / 4
	// A batch of reservations doubles while the writer uses its batches up, within these bounds.
	minBatchSize, maxBatchSize = 2, 64
)

// ErrReservationExpired reports that the leader aborted a pack before its commit.
var ErrReservationExpired = errors.New("the pack's reservation has expired")

// Store makes the fragments of a pack durable.
type Store interface {
	Write(ctx context.Context, id pack.ID, data []byte, strength pack.Strength) (pack.Layout, error)
}

// Options configures a Writer.
type Options struct {
	Shard topology.ShardID
	Store Store
	// Reserve commits shard.ReservePacks in the incarnation of the shard's leader.
	Reserve func(ctx context.Context, count uint8) (shard.PackResult, error)
	// Commit commits command to the shard's log. The result is zero for a command that has none.
	Commit func(ctx context.Context, command shard.Command) (shard.PackResult, error)
}

// Writer keeps a batch of one shard's reservations. It is safe for concurrent use.
type Writer struct {
	options    Options
	isOutdated atomic.Bool

	lock       chan struct{} // A semaphore that guards the rest.
	next, end  uint64        // The unused reservations.
	batchSize  uint8
	reservedAt time.Time
}

// New returns a writer that has no reservation yet.
func New(options Options) *Writer { return &Writer{options: options, lock: make(chan struct{}, 1)} }

// Reserve returns an unused number for a pack or a repair. It normally needs no round trip.
func (w *Writer) Reserve(ctx context.Context) (uint64, error) {
	if err := wait.AcquireSlot(ctx, w.lock); err != nil {
		return 0, err
	}
	defer func() { <-w.lock }()
	if time.Since(w.reservedAt) > maxReservationAge || w.isOutdated.Swap(false) {
		w.end, w.batchSize = w.next, 0
	}
	if w.next == w.end {
		count, requestedAt := min(max(2*w.batchSize, minBatchSize), maxBatchSize), time.Now()
		result, err := w.options.Reserve(ctx, count)
		if err != nil {
			return 0, err
		}
		w.next, w.end, w.batchSize, w.reservedAt = result.FirstNumber, result.FirstNumber+uint64(count), count, requestedAt
	}
	w.next++
	return w.next - 1, nil
}

// DiscardReservations makes the writer reserve anew. Call it after the shard has refused a
// pack: a restored shard may have forgotten the whole batch.
func (w *Writer) DiscardReservations() { w.isOutdated.Store(true) }

// Open returns an empty pack. It is built in buffer, which may be nil, until it outgrows that capacity.
func (w *Writer) Open(ctx context.Context, buffer []byte) (*Pack, error) {
	number, err := w.Reserve(ctx)
	if err != nil {
		return nil, err
	}
	return &Pack{Builder: NewBuilder(number, buffer), options: &w.options}, nil
}
