package s3

import (
	"errors"
	"io"
	"net"
	"os"
	"time"

	"github.com/epochstore/epochstore/internal/s3/s3error"
	"github.com/epochstore/epochstore/internal/scheduler"
)

// socketReader reads the HTTP body from a client, which gets one timeout for
// each progressSize bytes. Time that the server spends elsewhere does not count.
type socketReader struct {
	stream     io.Reader // Nil if there is no body.
	connection net.Conn  // Nil if the whole body is already in memory.
	timeout    time.Duration
	waited     time.Duration
	progress   int

	throttle  scheduler.Throttle // Nil for a body of at most bulkSliceSize bytes.
	allowance int                // The bytes that remain of the current slice.
}

func (s *socketReader) Read(buffer []byte) (int, error) {
	if s.stream == nil {
		return 0, io.EOF
	}
	if s.connection == nil {
		return s.stream.Read(buffer)
	}
	if s.throttle != nil {
		if s.allowance <= 0 {
			s.throttle.YieldProcessor()
			s.allowance = bulkSliceSize
		}
		buffer = buffer[:min(len(buffer), s.allowance)]
	}
	start := time.Now()
	_ = s.connection.SetReadDeadline(start.Add(s.timeout - s.waited)) // If it fails, so does Read.
	count, err := s.stream.Read(buffer)
	s.waited += time.Since(start)
	s.allowance -= count
	if s.progress += count; s.progress >= progressSize {
		s.progress, s.waited = 0, 0
	}
	switch {
	case err == nil, err == io.EOF:
		return count, err
	case errors.Is(err, os.ErrDeadlineExceeded):
		return 0, newTimeoutError(s.timeout)
	default:
		return 0, io.ErrUnexpectedEOF
	}
}

func newTimeoutError(timeout time.Duration) *s3error.Error {
	return s3error.New(s3error.RequestTimeout, "The client sent less than %d bytes in %s.", progressSize, timeout)
}
