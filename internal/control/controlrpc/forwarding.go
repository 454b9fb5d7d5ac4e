package controlrpc

import "time"

// MaxForwardingPeriod bounds how far slow requests extend ForwardingPeriod.
const MaxForwardingPeriod = time.Minute

// HoldForwarding reports whether a write request that begins now extends the forwarding after a
// switchover until it ends, so that it does not fail once its body has arrived. If so, the caller
// must call ReleaseForwarding. A request that begins after ForwardingPeriod extends nothing.
func (c *Client) HoldForwarding() bool {
	state := c.lease.Load()
	if state.site != state.configuration.GetPrimary() && time.Since(state.epochSeenAt) >= ForwardingPeriod {
		return false
	}
	c.forwardingHoldCount.Add(1)
	return true
}

// ReleaseForwarding ends a request for which HoldForwarding returned true.
func (c *Client) ReleaseForwarding() { c.forwardingHoldCount.Add(-1) }
