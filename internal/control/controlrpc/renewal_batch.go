package controlrpc

import (
	"context"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
)

// renewalBatchInterval is the least time between two confirmations of the leader for renewals. Each one is a heartbeat to every voter,
// so it bounds that traffic whatever the number of nodes. A lease runs from its request, and is shorter by at most this interval.
const renewalBatchInterval = 20 * time.Millisecond

// indexReader is the part of a multiraft.Group that confirms its leader.
type indexReader interface{ ReadIndex(done func(error)) }

// renewalBatcher lets renewals share a ReadIndex. A renewal joins only a batch that has not started, so its read stays linearizable.
type renewalBatcher struct {
	mutex sync.Mutex
	// waiting holds the callbacks of the next batch. A timer is set exactly while it is not nil.
	waiting     map[indexReader][]func(error)
	lastStartAt time.Time
}

// confirmLeader returns the result of a ReadIndex of group that starts after the call.
func (b *renewalBatcher) confirmLeader(ctx context.Context, group indexReader) error {
	return wait.ForCallback(ctx, func(done func(error)) {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if b.waiting == nil {
			b.waiting = map[indexReader][]func(error){}
			time.AfterFunc(time.Until(b.lastStartAt.Add(renewalBatchInterval)), b.startBatch)
		}
		b.waiting[group] = append(b.waiting[group], done)
	})
}

func (b *renewalBatcher) startBatch() {
	b.mutex.Lock()
	waiting := b.waiting
	b.waiting, b.lastStartAt = nil, time.Now()
	b.mutex.Unlock()
	for group, callbacks := range waiting {
		group.ReadIndex(func(err error) {
			for _, done := range callbacks {
				done(err)
			}
		})
	}
}
