package transport

import (
	"cmp"
	"encoding/binary"
	"sync"
	"time"
)

const (
	// receiptSize is the size of the reply to methodPiece: the receiver's Transport.readClock as a little-endian int64. Releases up to cluster version 3 reply with no bytes.
	receiptSize = 8
	// driftDivisor bounds the difference between the rates of two nodes' clocks, at 200 ppm.
	driftDivisor = 5000
)

// returnDelayMeter measures how long the receipts of one peer have waited in queues. The two clocks need not
// agree, because their offset is part of every one-way delay, and so of the shortest. It is safe for concurrent use.
type returnDelayMeter struct {
	mutex             sync.Mutex
	baseDelay         time.Duration // The shortest one-way delay, including the offset.
	updatedAt         time.Duration
	shortestRoundTrip time.Duration
}

// addSample returns the queueing delay of a receipt. sentAt and receivedAt are on the local clock, and repliedAt on the peer's.
// An error of the estimate is toward zero, so that the sender takes the delay for its own queue.
func (m *returnDelayMeter) addSample(sentAt, repliedAt, receivedAt time.Duration) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	roundTrip, delay := receivedAt-sentAt, receivedAt-repliedAt
	m.baseDelay = min(m.baseDelay+(receivedAt-m.updatedAt)/driftDivisor, delay)
	if m.shortestRoundTrip == 0 || delay-m.baseDelay > roundTrip { // The peer has restarted, or a clock has been suspended.
		m.baseDelay = delay
	}
	m.updatedAt, m.shortestRoundTrip = receivedAt, min(cmp.Or(m.shortestRoundTrip, roundTrip), roundTrip)
	return min(delay-m.baseDelay, roundTrip-m.shortestRoundTrip)
}

// readClock returns the monotonic time since the transport's start.
func (t *Transport) readClock() time.Duration { return time.Since(t.startTime) }

func (t *Transport) encodeReceipt() []byte {
	return binary.LittleEndian.AppendUint64(nil, uint64(t.readClock()))
}

// measureReturnDelay returns the queueing delay of receipt, or zero if it has no timestamp.
func (t *Transport) measureReturnDelay(meter *returnDelayMeter, sentAt time.Duration, receipt []byte) time.Duration {
	if len(receipt) != receiptSize {
		return 0
	}
	return meter.addSample(sentAt, time.Duration(binary.LittleEndian.Uint64(receipt)), t.readClock())
}
