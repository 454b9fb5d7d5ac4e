package controlrpc

import (
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/topology"
)

// clockSampleLifetime is how long ReadMajorityTime extrapolates from one round of calls.
const clockSampleLifetime = 3 * time.Second

type clockSample struct{ majorityTime, receivedAt time.Time }

// ReadMajorityTime returns a time that the wall clocks of a majority of the control
// voters have reached, or ErrUnavailable. A minority of wrong clocks cannot advance it.
func (c *Client) ReadMajorityTime(ctx context.Context) (time.Time, error) {
	if sample := c.clockSample.Load(); sample != nil && time.Since(sample.receivedAt) < clockSampleLifetime {
		return sample.majorityTime.Add(time.Since(sample.receivedAt)), nil
	}
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	voters := c.GetConfiguration().Voters
	times := make([]time.Time, len(voters)) // Zero for a voter that does not answer.
	answered := CallNodes(voters, func(voter topology.NodeID) (err error) {
		times[slices.Index(voters, voter)], err = transport.CallJSON[time.Time](ctx, c.transport, voter, transport.LaneControl, methodReadClock, struct{}{})
		return err
	})
	quorum := len(voters)/2 + 1
	if len(answered) < quorum {
		return time.Time{}, control.ErrUnavailable
	}
	slices.SortFunc(times, time.Time.Compare)
	sample := clockSample{majorityTime: times[len(voters)-quorum], receivedAt: time.Now()}
	c.clockSample.Store(&sample)
	return sample.majorityTime, nil
}

func (c *Client) handleReadClock(context.Context, topology.NodeID, struct{}) (time.Time, error) {
	return c.now(), nil
}
