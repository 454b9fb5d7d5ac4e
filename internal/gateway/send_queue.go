package gateway

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// sendBudget bounds the large bodies and chunks that await a shard. Each is
	// copied several times on its way.
	sendBudget = 32 << 20
	// minSampledBytes is the least that a round trip is assumed to have been shared
	// with. With less in flight, it reflects the latency and not the rate.
	minSampledBytes = 8 << 20
	// sampleWeight is the weight of one send in the estimate of the rate.
	sampleWeight = 1.0 / 16
)

// sendQueue holds the large bodies and chunks of a node until sendBudget has room
// for them, and measures the rate at which the shards take them.
type sendQueue struct {
	budget *semaphore.Weighted

	mutex          sync.Mutex
	queuedBytes    int64 // Waiting or in flight.
	secondsPerByte float64
}

func newSendQueue() *sendQueue { return &sendQueue{budget: semaphore.NewWeighted(sendBudget)} }

// beginSend waits for room for size bytes, or until ctx ends. The caller must
// call endSend once a shard has answered.
func (q *sendQueue) beginSend(ctx context.Context, size int64) (endSend func(), err error) {
	q.addQueuedBytes(size)
	if err := q.budget.Acquire(ctx, size); err != nil {
		q.addQueuedBytes(-size)
		return nil, err
	}
	start, sharedBytes := time.Now(), min(max(q.addQueuedBytes(0), minSampledBytes), sendBudget)
	return func() {
		q.budget.Release(size)
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.queuedBytes -= size
		q.secondsPerByte += sampleWeight * (time.Since(start).Seconds()/float64(sharedBytes) - q.secondsPerByte)
	}, nil
}

func (q *sendQueue) addQueuedBytes(size int64) int64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.queuedBytes += size
	return q.queuedBytes
}

// estimateDelay returns how long the shards will take for everything that is queued.
func (q *sendQueue) estimateDelay() time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return time.Duration(float64(q.queuedBytes) * q.secondsPerByte * float64(time.Second))
}
