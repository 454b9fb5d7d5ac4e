package listing

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/shard/routing"
)

const (
	// intervalPerNode, times the nodes of the cluster, is the least time between two batches
	// that are not full. A gateway thus sends at most 4,000 requests a second until its batches fill.
	intervalPerNode = 250 * time.Microsecond
	// Slow replies lengthen that interval to 1/latencyDivisor of their latency, by at most
	// maxIntervalFactor. So a loaded cluster gets fuller batches, and its capacity rises.
	latencyDivisor, maxIntervalFactor = 2, 4
	// maxBatchLength bounds how long one request occupies a worker. A node of a small
	// cluster holds more of each page, so a batch also has at most one query per node.
	maxBatchLength = 32
)

// Batcher lets concurrent listings share one request to each node. A listing joins only a
// batch that has not been sent, so it sees every write that was acknowledged before it began.
// Batches do not wait for each other's replies, and a listing without concurrent ones does not wait at all.
type Batcher struct {
	CountNodes    func() int
	CollectRounds func(context.Context, []Query) ([]Round, error)

	mutex        sync.Mutex
	open         *queryBatch   // Accepts queries. It may be nil.
	sentAt       time.Time     // Of the latest batch.
	latency      time.Duration // Of the latest completed batch.
	wasShared    bool          // The latest batch had several queries.
	listingCount int           // The calls of CollectRound in progress.
}

type queryBatch struct {
	cancel context.CancelFunc
	timer  *time.Timer // Sends the batch.

	// Batcher.mutex guards these two.
	queries     []Query
	waiterCount int

	completed chan struct{} // Closed once the rest is set.
	rounds    []Round
	err       error
}

// CollectRound returns the round of query, from a batch.
func (b *Batcher) CollectRound(ctx context.Context, query Query) (Round, error) {
	batch, index := b.joinBatch(query)
	defer b.leaveBatch(batch)
	select {
	case <-batch.completed:
	case <-ctx.Done():
		return Round{}, fmt.Errorf("%w: %w", routing.ErrUnavailable, ctx.Err())
	}
	rounds, err := batch.rounds, batch.err
	if err != nil && len(batch.queries) > 1 && !errors.Is(err, routing.ErrUnavailable) && !errors.Is(err, routing.ErrOverloaded) {
		rounds, err = b.CollectRounds(ctx, []Query{query}) // Another query may have caused the error.
		index = 0
	}
	if err != nil {
		return Round{}, err
	}
	return rounds[index], nil
}

func (b *Batcher) joinBatch(query Query) (batch *queryBatch, index int) {
	nodeCount := b.CountNodes()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.open == nil {
		var delay time.Duration
		if b.listingCount > 0 || b.wasShared {
			minInterval := time.Duration(nodeCount) * intervalPerNode
			delay = min(max(b.latency/latencyDivisor, minInterval), maxIntervalFactor*minInterval) - time.Since(b.sentAt)
		}
		b.open = b.scheduleBatch(delay)
	}
	batch = b.open
	batch.queries = append(batch.queries, query)
	batch.waiterCount++
	b.listingCount++
	if len(batch.queries) >= min(nodeCount, maxBatchLength) {
		if b.open = nil; batch.timer.Stop() {
			batch.timer.Reset(0)
		}
	}
	return batch, len(batch.queries) - 1
}

func (b *Batcher) scheduleBatch(delay time.Duration) *queryBatch {
	ctx, cancel := context.WithCancel(context.Background())
	batch := &queryBatch{cancel: cancel, completed: make(chan struct{})}
	batch.timer = time.AfterFunc(delay, func() {
		sentAt := time.Now()
		b.mutex.Lock()
		b.closeBatchLocked(batch)
		b.sentAt, b.wasShared = sentAt, len(batch.queries) > 1
		b.mutex.Unlock()
		batch.rounds, batch.err = b.CollectRounds(ctx, batch.queries)
		b.mutex.Lock()
		b.latency = time.Since(sentAt)
		b.mutex.Unlock()
		close(batch.completed)
	})
	return batch
}

func (b *Batcher) closeBatchLocked(batch *queryBatch) {
	if b.open == batch {
		b.open = nil
	}
}

// leaveBatch abandons batch once no listing waits for it.
func (b *Batcher) leaveBatch(batch *queryBatch) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.listingCount--
	if batch.waiterCount--; batch.waiterCount == 0 {
		b.closeBatchLocked(batch)
		batch.timer.Stop()
		batch.cancel()
	}
}
