package s3

import (
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/gateway"
)

const (
	// interimResponseInterval is below the 60 s for which boto3 and the AWS CLI wait for a byte.
	interimResponseInterval = 50 * time.Second
	// copyProbeInterval is how often a copy checks that its client is still connected.
	copyProbeInterval = 5 * time.Second
)

var errCopyAbandoned = fmt.Errorf("%w: the client closed its connection during the copy", gateway.ErrUnavailable)

// startInterimResponses sends "100 Continue" periodically until stop returns. Unlike
// an early 200, that leaves the status and the headers to the final response.
func (r *request) startInterimResponses() (stop func()) {
	if !r.http.Request.Header.IsHTTP11() {
		return func() {}
	}
	connection, stopped := r.http.Conn(), make(chan struct{})
	var sender sync.WaitGroup
	var hasSent bool
	sender.Go(func() {
		for {
			select {
			case <-time.After(interimResponseInterval - time.Since(r.startedAt)%interimResponseInterval):
				hasSent = true
				_, _ = io.WriteString(connection, "HTTP/1.1 100 Continue\r\n\r\n") // If it fails, so does the next probe.
			case <-stopped:
				return
			}
		}
	})
	return func() {
		close(stopped)
		sender.Wait()
		r.hasSentContinue = r.hasSentContinue || hasSent
	}
}

// probingReader fails a long copy whose client has gone, and would otherwise have it applied once for each retry.
type probingReader struct {
	gateway.BodyReader
	request  *request
	probedAt time.Time
}

func (p *probingReader) Read(buffer []byte) (int, error) {
	if time.Since(p.probedAt) >= copyProbeInterval {
		if p.probedAt = time.Now(); p.request.probeDisconnect(disconnectProbeTimeout) {
			return 0, errCopyAbandoned
		}
	}
	return p.BodyReader.Read(buffer)
}

// Finish implements gateway.BodyReader.
func (p *probingReader) Finish() (gateway.Digests, error) {
	if time.Since(p.request.startedAt) >= copyProbeInterval && p.request.probeDisconnect(disconnectProbeTimeout) {
		return gateway.Digests{}, errCopyAbandoned
	}
	return p.BodyReader.Finish()
}
