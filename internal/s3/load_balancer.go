package s3

import (
	"errors"

	"github.com/valyala/fasthttp"

	"github.com/epochstore/epochstore/internal/gateway"
)

// Request headers that a load balancer sets. Their values are ignored.
const (
	// headerPrimaryOnly makes a node without a lease refuse a read, so that the load balancer repeats it on another.
	headerPrimaryOnly = "x-epochstore-primary-only"
	// headerHeld marks a write that waited for a primary while its body hid whether the client was still connected.
	headerHeld = "x-epochstore-held"
	// headerRepeats503 says that the load balancer repeats a request on every node after a 503, and relays a 429 as a 503.
	headerRepeats503 = "x-epochstore-repeats-503"
)

func (r *request) hasLoadBalancerHeader(name string) bool { return r.Headers.Get(name) != "" }

// preventRepetition keeps a load balancer from multiplying an overload, or the wait for an unavailable shard.
func (r *request) preventRepetition(err error) {
	isShared := errors.Is(err, gateway.ErrOverloaded) || errors.Is(err, gateway.ErrUnavailable)
	if isShared && r.http.Response.StatusCode() == fasthttp.StatusServiceUnavailable && r.hasLoadBalancerHeader(headerRepeats503) {
		r.http.SetStatusCode(fasthttp.StatusTooManyRequests)
	}
}
