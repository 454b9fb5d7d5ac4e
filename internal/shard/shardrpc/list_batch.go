package shardrpc

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

const (
	// listIntervalPerNode, times the nodes of the cluster, is the least time between two batches
	// that are not full. A gateway thus sends at most 4,000 requests a second until its batches fill.
	listIntervalPerNode = 250 * time.Microsecond
	// Slow replies lengthen that interval to 1/listLatencyDivisor of their latency, by at most
	// maxListIntervalFactor. So a loaded cluster gets fuller batches, and its capacity rises.
	listLatencyDivisor, maxListIntervalFactor = 2, 4
	// maxListBatchLength bounds how long one request occupies a worker. A node of a small
	// cluster holds more of each page, so a batch also has at most one query per node.
	maxListBatchLength = 32
)

// listBatcher lets concurrent listings share one request to each node. A listing joins only a
// batch that has not been sent, so it sees every write that was acknowledged before it began.
// Batches do not wait for each other's replies, and a listing without concurrent ones does not wait at all.
type listBatcher struct {
	countNodes    func() int
	collectRounds func(context.Context, []ListQuery) ([]listRound, error)

	mutex        sync.Mutex
	open         *listBatch    // Accepts queries. It may be nil.
	sentAt       time.Time     // Of the latest batch.
	latency      time.Duration // Of the latest completed batch.
	wasShared    bool          // The latest batch had several queries.
	listingCount int           // The calls of collectRound in progress.
}

type listBatch struct {
	cancel context.CancelFunc
	timer  *time.Timer // Sends the batch.

	// listBatcher.mutex guards these two.
	queries     []ListQuery
	waiterCount int

	completed chan struct{} // Closed once the rest is set.
	rounds    []listRound
	err       error
}

// collectRound returns the round of query, from a batch.
func (b *listBatcher) collectRound(ctx context.Context, query ListQuery) (listRound, error) {
	batch, index := b.joinBatch(query)
	defer b.leaveBatch(batch)
	select {
	case <-batch.completed:
	case <-ctx.Done():
		return listRound{}, fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
	}
	rounds, err := batch.rounds, batch.err
	if err != nil && len(batch.queries) > 1 && !errors.Is(err, ErrUnavailable) && !errors.Is(err, ErrOverloaded) {
		rounds, err = b.collectRounds(ctx, []ListQuery{query}) // Another query may have caused the error.
		index = 0
	}
	if err != nil {
		return listRound{}, err
	}
	return rounds[index], nil
}

func (b *listBatcher) joinBatch(query ListQuery) (batch *listBatch, index int) {
	nodeCount := b.countNodes()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.open == nil {
		var delay time.Duration
		if b.listingCount > 0 || b.wasShared {
			minInterval := time.Duration(nodeCount) * listIntervalPerNode
			delay = min(max(b.latency/listLatencyDivisor, minInterval), maxListIntervalFactor*minInterval) - time.Since(b.sentAt)
		}
		b.open = b.scheduleBatch(delay)
	}
	batch = b.open
	batch.queries = append(batch.queries, query)
	batch.waiterCount++
	b.listingCount++
	if len(batch.queries) >= min(nodeCount, maxListBatchLength) {
		if b.open = nil; batch.timer.Stop() {
			batch.timer.Reset(0)
		}
	}
	return batch, len(batch.queries) - 1
}

func (b *listBatcher) scheduleBatch(delay time.Duration) *listBatch {
	ctx, cancel := context.WithCancel(context.Background())
	batch := &listBatch{cancel: cancel, completed: make(chan struct{})}
	batch.timer = time.AfterFunc(delay, func() {
		sentAt := time.Now()
		b.mutex.Lock()
		b.closeBatchLocked(batch)
		b.sentAt, b.wasShared = sentAt, len(batch.queries) > 1
		b.mutex.Unlock()
		batch.rounds, batch.err = b.collectRounds(ctx, batch.queries)
		b.mutex.Lock()
		b.latency = time.Since(sentAt)
		b.mutex.Unlock()
		close(batch.completed)
	})
	return batch
}

func (b *listBatcher) closeBatchLocked(batch *listBatch) {
	if b.open == batch {
		b.open = nil
	}
}

// leaveBatch abandons batch once no listing waits for it.
func (b *listBatcher) leaveBatch(batch *listBatch) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.listingCount--
	if batch.waiterCount--; batch.waiterCount == 0 {
		b.closeBatchLocked(batch)
		batch.timer.Stop()
		batch.cancel()
	}
}
