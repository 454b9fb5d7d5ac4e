package replication

import (
	"context"
	"sync"
	"time"
)

// The pacer's unit of cost is the merge of one small object.
const (
	costOfSending = 0.3
	costOfByte    = 1.0 / (16 << 10)
)

const (
	minRate     = 1000 // Per second. The floor guarantees that a drain ends.
	initialRate = 4000
)

// pacer limits a node's background work.
type pacer struct {
	mutex        sync.Mutex
	rate         float64
	nextStart    time.Time
	lastObserved time.Time
}

func newPacer() *pacer { return &pacer{rate: initialRate} }

func (p *pacer) observeLatency(time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastObserved = time.Now()
}

func (p *pacer) getRate() float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Since(p.lastObserved) > time.Second {
		return 0
	}
	return max(p.rate, minRate)
}

// wait returns when work of the given cost may start.
func (p *pacer) wait(ctx context.Context, cost float64) error {
	rate := p.getRate()
	if rate == 0 {
		return nil
	}
	p.mutex.Lock()
	delay := max(time.Until(p.nextStart), 0)
	p.nextStart = time.Now().Add(delay + time.Duration(cost/rate*float64(time.Second)))
	p.mutex.Unlock()
	return sleep(ctx, delay)
}
