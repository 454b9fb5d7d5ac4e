package transport

import "sync/atomic"

// Statistics counts a transport's activity since New. Local requests are not counted.
type Statistics struct {
	FramesSent         uint64
	FramesReceived     uint64
	BytesSent          uint64 // Of ciphertext.
	BytesReceived      uint64
	ForegroundBytes    uint64 // Sent or received on the lanes that users wait for.
	SocketWrites       uint64
	RequestsNotSent    uint64 // Refused at once: the peer is down or the queue is full.
	RequestsRelayed    uint64 // Sent through a witness.
	ConnectionFailures uint64 // Links that went down; repeated dial failures count once.
}

type counters struct {
	framesSent, framesReceived, bytesSent, bytesReceived, socketWrites    atomic.Uint64
	foregroundBytes, requestsNotSent, requestsRelayed, connectionFailures atomic.Uint64
}

// GetStatistics returns the current counters.
func (t *Transport) GetStatistics() Statistics {
	return Statistics{
		FramesSent:         t.counters.framesSent.Load(),
		FramesReceived:     t.counters.framesReceived.Load(),
		BytesSent:          t.counters.bytesSent.Load(),
		BytesReceived:      t.counters.bytesReceived.Load(),
		ForegroundBytes:    t.counters.foregroundBytes.Load(),
		SocketWrites:       t.counters.socketWrites.Load(),
		RequestsNotSent:    t.counters.requestsNotSent.Load(),
		RequestsRelayed:    t.counters.requestsRelayed.Load(),
		ConnectionFailures: t.counters.connectionFailures.Load(),
	}
}
