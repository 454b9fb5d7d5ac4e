package multiraft

import (
	"sync/atomic"
	"time"
)

// maxEntryInterval bounds the wait of a command behind a slow disk or large entries.
const maxEntryInterval = 10 * time.Millisecond

// replicationSampleCount is about the number of entries after which a longer replication time counts.
const replicationSampleCount = 8

// Above a drain's batchingSlowdown the processors are short, and fewer entries save as much latency as they add (journal/drain-control-loop.md).
// An interval adds half its length to a write's latency, which is too little to sustain that slowdown.
const batchingSlowdown, intervalPerSlowdown = 2, 4 * time.Millisecond

// entryPacer makes all the shards that a node leads start their entries together, twice per replication
// time. They then share messages and syncs. A command that follows a completed one never waits.
type entryPacer struct {
	getUptime        func() time.Duration
	wakeLoop         func()
	getDrainSlowdown func() float64

	replicationTime time.Duration // Only the Raft loop uses it.
	dueAt           atomic.Int64  // The uptime from which the next entries may start.
	hasTimer        atomic.Bool
}

func (p *entryPacer) getInterval() time.Duration {
	drainInterval := time.Duration((p.getDrainSlowdown() - batchingSlowdown) * float64(intervalPerSlowdown))
	return min(max(p.replicationTime/2, drainInterval), maxEntryInterval)
}

func (p *entryPacer) getDelay() time.Duration { return time.Duration(p.dueAt.Load()) - p.getUptime() }

// observeReplication follows a shorter time at once and a longer one slowly, so that one stall does not cause a second wait.
func (p *entryPacer) observeReplication(duration time.Duration) {
	p.replicationTime = min(duration, p.replicationTime+(duration-p.replicationTime)/replicationSampleCount)
}

// handleTick lets the estimate expire on a node that starts no entries.
func (p *entryPacer) handleTick() { p.replicationTime -= p.replicationTime / replicationSampleCount }

// beginInterval follows a round that has started entries.
func (p *entryPacer) beginInterval() {
	p.dueAt.Store(int64(p.getUptime() + p.getInterval()))
}

// wakeLoopWhenDue may be called from any goroutine.
func (p *entryPacer) wakeLoopWhenDue() {
	if delay := p.getDelay(); delay <= 0 {
		p.wakeLoop()
	} else if !p.hasTimer.Swap(true) {
		time.AfterFunc(delay, func() {
			p.hasTimer.Store(false)
			p.wakeLoop()
		})
	}
}
