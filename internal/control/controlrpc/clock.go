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

// MajorityTime bounds the present, whatever a minority of the control voters' wall clocks say.
type MajorityTime struct {
	Earliest time.Time // A majority has reached it. An age ends here.
	Latest   time.Time // A majority has not passed it. An age starts here.
	// Median is the time of the deployment's clock, which dates writes.
	Median time.Time
}

type clockSample struct {
	MajorityTime
	receivedAt time.Time
}

func (s *clockSample) extrapolateTime() MajorityTime {
	elapsed := time.Since(s.receivedAt)
	return MajorityTime{Earliest: s.Earliest.Add(elapsed), Latest: s.Latest.Add(elapsed), Median: s.Median.Add(elapsed)}
}

// ReadMajorityTime returns ErrUnavailable unless a majority of the control voters answers.
func (c *Client) ReadMajorityTime(ctx context.Context) (MajorityTime, error) {
	if sample := c.clockSample.Load(); sample != nil && time.Since(sample.receivedAt) < clockSampleLifetime {
		return sample.extrapolateTime(), nil
	}
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	voters := c.GetConfiguration().GetVoterSet()
	times := make([]time.Time, len(voters.Nodes)) // Zero for a voter that does not answer.
	CallNodes(voters.Nodes, func(voter topology.NodeID) (err error) {
		times[slices.Index(voters.Nodes, voter)], err = transport.CallJSON[time.Time](ctx, c.transport, voter, transport.LaneControl, methodReadClock, struct{}{})
		return err
	})
	var votes []time.Time // One for each vote of a voter that answered.
	for index, voter := range voters.Nodes {
		if !times[index].IsZero() {
			votes = append(votes, slices.Repeat(times[index:index+1], voters.GetWeight(voter))...)
		}
	}
	quorum := voters.GetQuorumSize()
	if len(votes) < quorum {
		return MajorityTime{}, control.ErrUnavailable
	}
	slices.SortFunc(votes, time.Time.Compare)
	sample := clockSample{MajorityTime{Earliest: votes[len(votes)-quorum], Latest: votes[quorum-1], Median: c.CorrectWriteTime(ctx, c.now())}, time.Now()}
	c.clockSample.Store(&sample)
	return sample.MajorityTime, nil
}

func (c *Client) handleReadClock(context.Context, topology.NodeID, struct{}) (time.Time, error) {
	return c.now(), nil
}
