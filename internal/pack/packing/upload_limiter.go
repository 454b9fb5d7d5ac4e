package packing

import (
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

// A round of packing is overdue once it has lasted for the pack age, and at least for minOverdueDelay.
const minOverdueDelay = 30 * time.Second

// AdmitUpload reports whether the log of a shard that this node leads
// may take an upload of byteCount bytes, and counts it if so. It does not block.
func (s *Service) AdmitUpload(id topology.ShardID, byteCount int) bool {
	w := s.runner.GetWorker(id)
	return w == nil || w.packer.limiter.admitUpload(max(int64(byteCount), minBodyCost))
}

// uploadLimiter keeps a shard's uploads below the rate of packing, from an overdue round until a round
// ends in time or the log's disk has ample free space.
// Only completed packs set the limit and a failure removes it, so failed disks refuse no upload.
type uploadLimiter struct {
	overdueDelay time.Duration // Also how far a burst of uploads may be ahead of the limit.

	overdueAt time.Time // Of the current round. The lock of the logPacker guards it.

	mutex sync.Mutex
	// measuredSince is the end of the first overdue pack, or the start of a later round. That
	// pack is not measured, because a single stall says nothing about the rate.
	measuredSince  time.Time
	measuredCost   int64     // Of the packs after measuredSince.
	secondsPerByte float64   // Zero if there is no limit.
	reservedUntil  time.Time // When the limit will have allowed all admitted uploads.
}

func (l *uploadLimiter) beginRound() {
	l.overdueAt = time.Now().Add(l.overdueDelay)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.measuredSince.IsZero() {
		l.measuredSince, l.measuredCost = time.Now(), 0
	}
}

func (l *uploadLimiter) observePack(cost int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.measuredCost += cost
	switch now := time.Now(); {
	case now.Before(l.overdueAt):
	case l.measuredSince.IsZero():
		l.measuredSince, l.measuredCost = now, 0
	default:
		elapsed := now.Sub(l.measuredSince)
		l.secondsPerByte = (elapsed + elapsed/catchUpDivisor).Seconds() / float64(l.measuredCost)
	}
}

func (l *uploadLimiter) endRound(err error) {
	if err != nil || time.Now().Before(l.overdueAt) {
		l.removeLimit()
	}
}

func (l *uploadLimiter) removeLimit() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.measuredSince, l.secondsPerByte, l.reservedUntil = time.Time{}, 0, time.Time{}
}

// admitUpload decides regardless of cost, so that small uploads cannot starve large ones.
func (l *uploadLimiter) admitUpload(cost int64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.secondsPerByte == 0 {
		return true
	}
	reserved := max(time.Until(l.reservedUntil), 0)
	if reserved > l.overdueDelay {
		return false
	}
	l.reservedUntil = time.Now().Add(reserved + time.Duration(float64(cost)*l.secondsPerByte*float64(time.Second)))
	return true
}
