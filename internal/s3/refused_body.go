package s3

import (
	"io"
	"time"

	"github.com/valyala/fasthttp"
)

// These bound what discardRefusedBody reads. The AWS SDKs send Expect with a larger upload, and mc sends parts of 16 MiB.
const (
	maxRefusedBodySize = 64 << 20
	refusedBodyTimeout = 10 * time.Second
)

// discardRefusedBody reads the body of a load balancer's request that a 4xx has refused before its first byte. HAProxy resets
// its client's connection if the response precedes the end of the body, and a client that is still writing then never reads the error.
// A refusal for overload or for a missing lease is not delayed, since clients repeat it after a reset too.
func (r *request) discardRefusedBody() {
	status, length := r.http.Response.StatusCode(), r.http.Request.Header.ContentLength()
	if status/100 != 4 || status == fasthttp.StatusTooManyRequests || r.body.isStarted || length > maxRefusedBodySize ||
		!getConnection(r.http).hasUnreadBody.Load() || !r.hasLoadBalancerHeader(headerRepeats503) {
		return
	}
	stream := r.http.RequestBodyStream()
	if stream == nil || r.http.Conn().SetReadDeadline(time.Now().Add(refusedBodyTimeout)) != nil {
		return
	}
	for size := 0; size <= maxRefusedBodySize && !r.server.isShuttingDown.Load(); size += bulkSliceSize {
		r.server.throttle.YieldProcessor()
		if _, err := io.CopyN(io.Discard, stream, bulkSliceSize); err != nil {
			return
		}
	}
}
