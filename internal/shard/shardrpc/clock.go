package shardrpc

import (
	"math/rand/v2"
	"time"

	"github.com/epochstore/epochstore/internal/object"
)

// clockStepResolution is the smallest step of the wall clock that is certain to change the ClockID.
const clockStepResolution = 200 * time.Millisecond

// wallClock detects steps of a wall clock by comparing it with the monotonic clock.
type wallClock struct {
	now                       func() time.Time
	baseID                    uint64
	wallStart, monotonicStart time.Time
}

func newWallClock(now func() time.Time) *wallClock {
	return &wallClock{now: now, baseID: rand.Uint64(), wallStart: now().Round(0), monotonicStart: time.Now()}
}

// ReadClock reads the node's wall clock, which dates the writes to the shards that it leads.
func (s *Server) ReadClock() object.ClockReading { return s.clock.takeReading() }

func (c *wallClock) takeReading() object.ClockReading {
	now := c.now()
	step := (now.Sub(c.wallStart) - time.Since(c.monotonicStart)).Round(clockStepResolution)
	return object.ClockReading{Time: now.UnixMilli(), ClockID: c.baseID + uint64(step)}
}
