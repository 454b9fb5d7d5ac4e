package workload

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"runtime"

	"github.com/epochstore/epochstore/internal/tools/history"
)

// MinBodySize is the size of the write number with which every body begins.
const MinBodySize = 4

// patternSize is prime, so that no two chunks of a large body are equal.
const patternSize = 262_139

// BodyPattern holds incompressible bytes. A body is its write number followed
// by the endlessly repeated pattern, from an offset that depends on that number.
type BodyPattern [patternSize]byte

// NewBodyPattern returns the pattern, which is the same in every process.
func NewBodyPattern() *BodyPattern {
	pattern := new(BodyPattern)
	_, _ = rand.NewChaCha8([32]byte{}).Read(pattern[:]) // It cannot fail.
	return pattern
}

// BodyReader generates one body.
type BodyReader struct {
	pattern        *BodyPattern
	number         [MinBodySize]byte
	patternOffset  int64
	position, size int64
}

// NewReader returns the body of size bytes that belongs to write.
func (p *BodyPattern) NewReader(write history.Value, size int64) *BodyReader {
	reader := &BodyReader{pattern: p, patternOffset: int64(write) * 4099, size: size}
	binary.BigEndian.PutUint32(reader.number[:], uint32(write))
	return reader
}

// takeBytes consumes and returns at most maxLength bytes, and none only at the end.
func (r *BodyReader) takeBytes(maxLength int) []byte {
	source := r.pattern[(r.patternOffset+r.position)%patternSize:]
	if r.position < MinBodySize {
		source = r.number[r.position:]
	}
	length := min(int64(len(source)), int64(maxLength), r.size-r.position)
	r.position += length
	return source[:length]
}

// Read implements io.Reader.
func (r *BodyReader) Read(buffer []byte) (int, error) {
	if r.IsAtEnd() {
		return 0, io.EOF
	}
	return copy(buffer, r.takeBytes(len(buffer))), nil
}

// IsAtEnd reports whether the whole body has been consumed.
func (r *BodyReader) IsAtEnd() bool { return r.position == r.size }

// ConsumeEqual reports whether the body continues with data, and consumes that much of it.
func (r *BodyReader) ConsumeEqual(data []byte) bool {
	for len(data) > 0 {
		expected := r.takeBytes(len(data))
		if len(expected) == 0 || !bytes.HasPrefix(data, expected) {
			return false
		}
		data = data[len(expected):]
	}
	return true
}

func (p *BodyPattern) appendBody(buffer []byte, write history.Value, size int) []byte {
	// The runtime cannot preempt a copy. One of megabytes stalls the garbage collector
	// and with it every other request, so the buffer never grows and is filled in slices.
	if length := len(buffer) + size; length > cap(buffer) {
		buffer = append(make([]byte, 0, length), buffer...)
	}
	for reader := p.NewReader(write, int64(size)); !reader.IsAtEnd(); {
		buffer = append(buffer, reader.takeBytes(size)...)
		if len(buffer) > patternSize {
			runtime.Gosched()
		}
	}
	return buffer
}

// identifyBody returns the write that produced every byte of body, or history.CorruptValue.
func (p *BodyPattern) identifyBody(body []byte, getBodySize func(history.Value) int) history.Value {
	if len(body) < MinBodySize {
		return history.CorruptValue
	}
	write := history.Value(binary.BigEndian.Uint32(body))
	if reader := p.NewReader(write, int64(getBodySize(write))); !reader.ConsumeEqual(body) || !reader.IsAtEnd() {
		return history.CorruptValue
	}
	return write
}
