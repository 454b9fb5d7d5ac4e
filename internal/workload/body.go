package workload

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"

	"github.com/epochstore/epochstore/internal/history"
)

// MinBodySize is the size of the write number with which every body begins.
const MinBodySize = 4

// patternSize is prime, so that no two chunks of a large body are equal.
const patternSize = 262_139

// bodyPattern holds incompressible bytes. A body is its write number followed
// by the endlessly repeated pattern, from an offset that depends on that number.
type bodyPattern [patternSize]byte

func newBodyPattern() *bodyPattern {
	pattern := new(bodyPattern)
	_, _ = rand.NewChaCha8([32]byte{}).Read(pattern[:]) // It cannot fail.
	return pattern
}

func getPatternOffset(write history.Value) int { return int(uint64(write) * 4099 % patternSize) }

func (p *bodyPattern) appendBody(buffer []byte, write history.Value, size int) []byte {
	end := len(buffer) + size
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(write))
	for offset := getPatternOffset(write); len(buffer) < end; offset = 0 {
		buffer = append(buffer, p[offset:min(patternSize, offset+end-len(buffer))]...)
	}
	return buffer
}

// identifyBody returns the write that produced every byte of body, or history.CorruptValue.
func (p *bodyPattern) identifyBody(body []byte, getBodySize func(history.Value) int) history.Value {
	if len(body) < MinBodySize {
		return history.CorruptValue
	}
	write := history.Value(binary.BigEndian.Uint32(body))
	if len(body) != getBodySize(write) {
		return history.CorruptValue
	}
	for rest, offset := body[MinBodySize:], getPatternOffset(write); len(rest) > 0; offset = 0 {
		length := min(len(rest), patternSize-offset)
		if !bytes.Equal(rest[:length], p[offset:offset+length]) {
			return history.CorruptValue
		}
		rest = rest[length:]
	}
	return write
}
