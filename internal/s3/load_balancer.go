package s3

import (
	"errors"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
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
	// headerLimitsNames says that the load balancer refuses a response with a header name beyond maxRelayedNameLength.
	headerLimitsNames = "x-epochstore-limits-names"
	// headerTimesOutClients says that the load balancer closes the connection if its client stops reading a response.
	headerTimesOutClients = "x-epochstore-times-out-clients"
)

// maxRelayedNameLength is HAProxy's fixed limit on a header name, in bytes.
const maxRelayedNameLength = 255

// notPrimaryDelay is how long the health checks of the generated HAProxy configuration take to mark a node down.
// HAProxy does not pause between retries, so immediate refusals would exhaust them on the nodes of the former primary.
const notPrimaryDelay = 500 * time.Millisecond

func (r *request) hasLoadBalancerHeader(name string) bool { return r.Headers.Get(name) != "" }

// HasServedLoadBalancer reports whether the server has answered a request with headerRepeats503.
func (s *Server) HasServedLoadBalancer() bool { return s.hasServedLoadBalancer.Load() }

func (r *request) recordLoadBalancer() {
	if !r.server.HasServedLoadBalancer() && r.hasLoadBalancerHeader(headerRepeats503) {
		r.server.hasServedLoadBalancer.Store(true)
	}
}

// isFailoverRefusal reports whether err refuses a load balancer's request because the cluster is failing or has failed. Such a 503
// hits all requests of a client at once. It gets the code SlowDown, for which the retry quota of an AWS SDK covers 100 requests instead of 35.
func (r *request) isFailoverRefusal(err error) bool {
	isRefusal := errors.Is(err, gateway.ErrNotPrimary) || errors.Is(err, gateway.ErrUnavailable)
	return isRefusal && !errors.Is(err, gateway.ErrOutcomeUnknown) && r.hasLoadBalancerHeader(headerRepeats503)
}

// regulateRepetition adapts a 503 for err to a load balancer that repeats requests.
func (r *request) regulateRepetition(err error) {
	if r.http.Response.StatusCode() != fasthttp.StatusServiceUnavailable || !r.hasLoadBalancerHeader(headerRepeats503) {
		return
	}
	switch {
	case r.hasSentContinue:
		// HAProxy frees its copy of a request at an interim response, and would repeat an empty request.
		r.http.SetStatusCode(fasthttp.StatusTooManyRequests)
	case errors.Is(err, gateway.ErrOverloaded), errors.Is(err, gateway.ErrUnavailable):
		// Repetitions would multiply the overload, or the wait for an unavailable shard.
		r.http.SetStatusCode(fasthttp.StatusTooManyRequests)
	case errors.Is(err, gateway.ErrNotPrimary), errors.Is(err, control.ErrNotPrimary):
		_ = wait.Sleep(r.server.ctx, notPrimaryDelay) // A shutdown only shortens the delay.
	}
}
