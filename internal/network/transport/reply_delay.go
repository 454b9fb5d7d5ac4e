package transport

import (
	"encoding/binary"
	"sync"
	"time"
)

const (
	encodedTimeSize = 8
	// clockDriftDivisor bounds the difference between the rates of two monotonic clocks, as a fraction.
	clockDriftDivisor = 5000
)

// processStart is the origin of the monotonic times in the confirmations of pieces.
var processStart = time.Now()

// replyDelayMeter measures how long the confirmations of a connection's pieces queue behind the peer's own traffic.
// A sender that counted that delay would yield to a queue in the opposite direction, to which it adds nothing.
type replyDelayMeter struct {
	mutex sync.Mutex
	// minTransitTime is that of a confirmation without a queue. It includes the unknown offset between the clocks.
	minTransitTime time.Duration
	measuredAt     time.Time
}

func encodeCurrentTime() []byte {
	return binary.LittleEndian.AppendUint64(nil, uint64(time.Since(processStart)))
}

// measureDelay returns the queueing delay of a confirmation that has just arrived. It is zero for an earlier release's, which is empty.
func (m *replyDelayMeter) measureDelay(reply []byte) time.Duration {
	if len(reply) != encodedTimeSize {
		return 0
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	transitTime := now.Sub(processStart) - time.Duration(binary.LittleEndian.Uint64(reply))
	if m.measuredAt.IsZero() {
		m.minTransitTime, m.measuredAt = transitTime, now
	}
	m.minTransitTime, m.measuredAt = min(transitTime, m.minTransitTime+now.Sub(m.measuredAt)/clockDriftDivisor), now
	return transitTime - m.minTransitTime
}
