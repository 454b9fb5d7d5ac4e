package controlrpc

import (
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// clockSampleLifetime is how long ReadMajorityTime extrapolates from one round of calls.
	clockSampleLifetime = 3 * time.Second
	// maxClockLag is how far a write's date may be behind the majority's clocks. It is S3's limit on a signature's age.
	maxClockLag = 15 * time.Minute
)

// MajorityTime bounds the present, whatever a minority of the control voters' wall clocks say.
type MajorityTime struct {
	Earliest time.Time // A majority has reached it. An age ends here.
	Latest   time.Time // A majority has not passed it. An age starts here.
	// Median is that of the voters that answered, so one clock of a bare quorum does not decide it. It dates writes.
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
	voters := c.GetConfiguration().Voters
	times := make([]time.Time, len(voters)) // Zero for a voter that does not answer.
	CallNodes(voters, func(voter topology.NodeID) (err error) {
		times[slices.Index(voters, voter)], err = transport.CallJSON[time.Time](ctx, c.transport, voter, transport.LaneControl, methodReadClock, struct{}{})
		return err
	})
	quorum := len(voters)/2 + 1
	if times = slices.DeleteFunc(times, time.Time.IsZero); len(times) < quorum {
		return MajorityTime{}, control.ErrUnavailable
	}
	slices.SortFunc(times, time.Time.Compare)
	sample := clockSample{MajorityTime{Earliest: times[len(times)-quorum], Latest: times[quorum-1], Median: times[len(times)/2]}, time.Now()}
	c.clockSample.Store(&sample)
	return sample.MajorityTime, nil
}

// CorrectWriteTime returns local, a reading of the node's wall clock, unless that is over maxClockLag
// behind the majority's. Ages count from a write's date, so too early a date would expire it early.
// The caller holds a lease. Only a call before the first sample can wait for the voters.
func (c *Client) CorrectWriteTime(ctx context.Context, local time.Time) time.Time {
	if c.clockSample.Load() == nil {
		_, _ = c.ReadMajorityTime(ctx) // After a failure, sampleClocks tries again.
	}
	if sample := c.clockSample.Load(); sample != nil {
		if median := sample.extrapolateTime().Median; median.Sub(local) > maxClockLag {
			return median
		}
	}
	return local
}

// sampleClocks keeps the sample of CorrectWriteTime current.
func (c *Client) sampleClocks(ctx context.Context) {
	for {
		_, _ = c.ReadMajorityTime(ctx) // After a failure, the previous sample remains.
		interval := clockSampleLifetime
		if c.clockSample.Load() == nil {
			interval = RenewalInterval
		}
		if wait.Sleep(ctx, interval) != nil {
			return
		}
	}
}

func (c *Client) handleReadClock(context.Context, topology.NodeID, struct{}) (time.Time, error) {
	return c.now(), nil
}
