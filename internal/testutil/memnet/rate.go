package memnet

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

// hostQueue is one direction of a host's interface, which all its connections share.
type hostQueue struct {
	host       topology.NodeID
	isIncoming bool
}

// SetHostRate limits what each host sends, and what it receives, to bytesPerSecond.
func (n *Network) SetHostRate(bytesPerSecond float64) {
	n.update(func() { n.bytesPerSecond, n.busyUntil = bytesPerSecond, map[hostQueue]time.Time{} })
}

// queueBytesLocked returns the time at which byteCount more bytes have passed the queues at both ends of r.
func (n *Network) queueBytesLocked(r route, byteCount int) time.Time {
	now := time.Now()
	if n.bytesPerSecond == 0 {
		return now
	}
	var endTimes []time.Time
	for _, queue := range []hostQueue{{r.from, false}, {r.to, true}} {
		n.busyUntil[queue] = now.Add(max(n.busyUntil[queue].Sub(now), 0) + time.Duration(float64(byteCount)/n.bytesPerSecond*float64(time.Second)))
		endTimes = append(endTimes, n.busyUntil[queue])
	}
	return slices.MaxFunc(endTimes, time.Time.Compare)
}
