package s3

import (
	"io"
	"time"

	"github.com/epochstore/epochstore/internal/gateway"
)

// newDownload returns the stream of body for the response to r. A load balancer can read nothing for minutes while its client
// makes progress. If it times out its clients itself, the connection waits for it, and body holds no shared memory meanwhile.
func (r *request) newDownload(body io.ReadCloser) *download {
	if _, isTolerant := body.(gateway.StallTolerantReader); !isTolerant || !r.hasLoadBalancerHeader(headerTimesOutClients) {
		return &download{body: body}
	}
	getConnection(r.http).awaitsProxy = true
	return &download{body: body, stallTimeout: r.server.options.ClientTimeout}
}

// download is the streamed body of a response. It outlives its request, and reports the bytes sent once it is closed.
type download struct {
	body         io.ReadCloser
	stallTimeout time.Duration // Zero unless body is copied as a gateway.StallTolerantReader.
	sentBytes    int64
	reportResult func(sentBytes int64) // Nil if the response does not use the stream.
}

func (d *download) Read(buffer []byte) (int, error) {
	count, err := d.body.Read(buffer)
	d.sentBytes += int64(count)
	return count, err
}

// WriteTo implements io.WriterTo, so that a body that does is not copied.
func (d *download) WriteTo(target io.Writer) (count int64, err error) {
	if d.stallTimeout > 0 {
		count, err = d.body.(gateway.StallTolerantReader).CopyTo(target, d.stallTimeout)
	} else {
		count, err = io.Copy(target, d.body)
	}
	d.sentBytes += count
	return count, err
}

func (d *download) Close() error {
	if d.reportResult != nil {
		d.reportResult(d.sentBytes)
		d.reportResult = nil
	}
	return d.body.Close()
}
