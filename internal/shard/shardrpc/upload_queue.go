package shardrpc

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/scheduler/congestion"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// minQueuedUploadSize exceeds a command with a body of maxRequestLaneBody bytes and typical metadata.
	minQueuedUploadSize = maxRequestLaneBody + 4<<10
	// maxUploadQueueSize bounds the bytes of one shard's waiting and proposed uploads.
	maxUploadQueueSize = 32 << 20
	// uploadQueueTimeout is below defaultTimeout, so that the caller learns of the refusal.
	uploadQueueTimeout = 3 * time.Second
)

// uploadQueue holds the large uploads of one shard in front of its log. Unlike
// in the log, small writes overtake them here, and they can still be refused.
type uploadQueue struct {
	window    *congestion.Window
	byteCount atomic.Int64
}

// uploadQueues creates the queue of each shard at its first use.
type uploadQueues struct {
	mutex  sync.Mutex
	queues map[topology.ShardID]*uploadQueue
}

func (u *uploadQueues) getQueue(id topology.ShardID) *uploadQueue {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.queues[id] == nil {
		u.queues[id] = &uploadQueue{window: congestion.NewWindow(congestion.Options{
			InitialSize: 1 << 20, MaxSize: 16 << 20, WaitingShare: 1.0 / 32,
			InitialRoundTrip: 10 * time.Millisecond, TargetQueueDelay: 40 * time.Millisecond,
		})}
	}
	return u.queues[id]
}

// submitProposal proposes the payload of request once the window admits it, or refuses it.
func (q *uploadQueue) submitProposal(request Request) {
	size := int64(len(request.Payload))
	finishProposal := func(result any, err error) {
		q.byteCount.Add(-size)
		request.replyToProposal(result, err)
	}
	if q.byteCount.Add(size) > maxUploadQueueSize {
		finishProposal(nil, ErrOverloaded)
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(request.call.GetContext(), uploadQueueTimeout)
		defer cancel()
		release, err := q.window.AcquireTimed(ctx, size)
		if err != nil {
			finishProposal(nil, ErrOverloaded)
			return
		}
		request.Group.Propose(request.Payload, func(result any, err error) {
			release(err)
			finishProposal(result, err)
		})
	}()
}
