package scheduler

import "time"

// ExcludeServiceTime takes the time that a peer has spent on the operation out of its round trip.
// The peer's disk has credits of its own, so its delay must not count as a queue on the network too.
func (c *Credit) ExcludeServiceTime(serviceTime time.Duration) {
	if c.resource != nil {
		c.start = c.start.Add(min(serviceTime, time.Since(c.start)))
	}
}
