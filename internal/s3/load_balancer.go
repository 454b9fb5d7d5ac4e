package s3

// Request headers that a load balancer sets. Their values are ignored.
const (
	// headerPrimaryOnly makes a node without a lease refuse a read, so that the load balancer repeats it on another.
	headerPrimaryOnly = "x-epochstore-primary-only"
	// headerHeld marks a write that waited for a primary while its body hid whether the client was still connected.
	headerHeld = "x-epochstore-held"
)

func (r *request) hasLoadBalancerHeader(name string) bool { return r.Headers.Get(name) != "" }
