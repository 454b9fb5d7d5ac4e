package packing

import "time"

// roundSchedule starts a round of packing whenever a complete pack is expected to have aged. A busy
// shard thus writes one pack at a time, and no shard looks the same bodies up many times.
type roundSchedule struct {
	packSize int64
	// flushInterval is the time without a complete pack after which a smaller one is written.
	flushInterval time.Duration

	flushAt, packAt time.Time

	lastStart         time.Time
	lastRemainingCost int64
}

func (s *roundSchedule) isFlushDue() bool { return time.Until(s.flushAt) <= 0 }

func (s *roundSchedule) isPackDue() bool { return time.Until(s.packAt) <= 0 }

// recordRound plans the next round after one that began at start and ended with err.
func (s *roundSchedule) recordRound(start time.Time, round *packingRound, err error) {
	if round.movedCost > 0 || round.minCost < s.packSize || err != nil {
		s.flushAt = time.Now().Add(s.flushInterval)
	}
	s.packAt = s.flushAt
	if addedCost := round.movedCost + round.remainingCost - s.lastRemainingCost; err == nil && addedCost > 0 {
		fillSeconds := start.Sub(s.lastStart).Seconds() * float64(s.packSize-round.remainingCost) / float64(addedCost)
		s.packAt = start.Add(time.Duration(min(fillSeconds, s.flushAt.Sub(start).Seconds()) * float64(time.Second)))
	}
	s.lastStart, s.lastRemainingCost = start, round.remainingCost
}
