package httpconn

import (
	"errors"
	"io"
	"net"
	"os"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/s3/s3error"
)

// BodyReader reads the HTTP body from a client, which gets one timeout for
// each progressSize bytes. Time that the server spends elsewhere does not count.
type BodyReader struct {
	Stream     io.Reader // Nil if there is no body.
	Connection net.Conn  // Nil if the whole body is already in memory.
	Timeout    time.Duration
	waited     time.Duration
	progress   int

	Throttle  admission.Throttle // Nil for a body of at most BulkSliceSize bytes.
	allowance int                // The bytes that remain of the current slice.
}

func (s *BodyReader) Read(buffer []byte) (int, error) {
	if s.Stream == nil {
		return 0, io.EOF
	}
	if s.Connection == nil {
		return s.Stream.Read(buffer)
	}
	if s.Throttle != nil {
		if s.allowance <= 0 {
			s.Throttle.YieldProcessor()
			s.allowance = BulkSliceSize
		}
		buffer = buffer[:min(len(buffer), s.allowance)]
	}
	start := time.Now()
	_ = s.Connection.SetReadDeadline(start.Add(s.Timeout - s.waited)) // If it fails, so does Read.
	count, err := s.Stream.Read(buffer)
	s.waited += time.Since(start)
	s.allowance -= count
	if s.progress += count; s.progress >= progressSize {
		s.progress, s.waited = 0, 0
	}
	switch {
	case err == nil, err == io.EOF:
		return count, err
	case errors.Is(err, os.ErrDeadlineExceeded):
		return 0, NewTimeoutError(s.Timeout)
	default:
		return 0, io.ErrUnexpectedEOF
	}
}

// NewTimeoutError returns the error for a client that has sent too little within timeout.
func NewTimeoutError(timeout time.Duration) *s3error.Error {
	return s3error.New(s3error.RequestTimeout, "The client sent less than %d bytes in %s.", progressSize, timeout)
}
