package shard

import (
	"encoding/binary"

	"github.com/epochstore/epochstore/internal/codec"
	"github.com/epochstore/epochstore/internal/object"
)

// A Write may follow a prefix of fixed size with the leader's clock, which the leader sets without decoding the command.
const (
	clockPrefixMarker = 0xff // No commandKind has this value.
	clockPrefixSize   = 1 + 8 + 8
)

// EncodeWrite is EncodeCommand with a prefix for SetLeaderClock.
func EncodeWrite(write *Write) []byte {
	data := make([]byte, clockPrefixSize, clockPrefixSize+1+write.Msgsize())
	data[0] = clockPrefixMarker
	return codec.Append(append(data, byte(getKind(write))), write)
}

func hasClockPrefix(data []byte) bool {
	return len(data) >= clockPrefixSize && data[0] == clockPrefixMarker
}

// SetLeaderClock stores reading in data, if that starts with the result of EncodeWrite.
func SetLeaderClock(data []byte, reading object.ClockReading) {
	if hasClockPrefix(data) {
		binary.BigEndian.PutUint64(data[1:], uint64(reading.Time))
		binary.BigEndian.PutUint64(data[9:], reading.ClockID)
	}
}

func cutClockPrefix(data []byte) (reading object.ClockReading, command []byte) {
	if !hasClockPrefix(data) {
		return reading, data
	}
	return object.ClockReading{Time: int64(binary.BigEndian.Uint64(data[1:])), ClockID: binary.BigEndian.Uint64(data[9:])}, data[clockPrefixSize:]
}

// maxGatewayOffset bounds, in milliseconds, how far a write's time is from the gateway's. The gateway held a lease and checked its clock
// against the request's signature, whereas the leader may have any clock, and may receive the write long after the epoch has ended.
const maxGatewayOffset = 60_000

// selectClock returns the leader's reading if that is plausible, and otherwise the gateway's time without a ClockID.
func (w *Write) selectClock() object.ClockReading {
	if clock := w.leaderClock; clock.Time != 0 && max(clock.Time-w.Time, w.Time-clock.Time) <= maxGatewayOffset {
		return clock
	}
	return object.ClockReading{Time: w.Time}
}
