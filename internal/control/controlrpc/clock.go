package controlrpc

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// clockSampleLifetime is how long ReadMajorityTime extrapolates from one round of calls.
	clockSampleLifetime = 3 * time.Second
	// maxQuorumSpread bounds how much a voter that ReadMajorityTime does not await could have narrowed its result.
	maxQuorumSpread = time.Second
)

// MajorityTime bounds the present, whatever a minority of the control voters' wall clocks say.
// One site's clocks move Earliest forward, and Latest back, by at most maxClockOffset.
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
	votes, quorum := c.readVoterClocks(ctx)
	if len(votes) < quorum {
		return MajorityTime{}, control.ErrUnavailable
	}
	now := MajorityTime{Earliest: votes[len(votes)-quorum], Latest: votes[quorum-1], Median: c.CorrectWriteTime(ctx, c.now())}
	// Once the votes have left a lost site, one site has a majority of them. So the deployment's clock may widen the bounds.
	if corrected := c.correctTime(now.Earliest); corrected.Before(now.Earliest) {
		now.Earliest = corrected
	}
	if reference := c.clockReference.Load(); reference != nil && hasMajoritySite(c.GetConfiguration().GetVoterSet()) {
		if earliest := reference.extrapolateDate().Add(-reference.uncertainty); earliest.Before(now.Earliest) {
			now.Earliest = earliest
		}
	}
	if corrected := c.correctTime(now.Latest); corrected.After(now.Latest) {
		now.Latest = corrected
	}
	c.clockSample.Store(&clockSample{now, time.Now()})
	return now, nil
}

// hasMajoritySite reports whether one site has a quorum of the votes.
func hasMajoritySite(voters multiraft.VoterSet) bool {
	voteCounts := map[topology.Site]int{}
	for _, voter := range voters.Nodes {
		if voteCounts[voter.GetSite()] += voters.GetWeight(voter); voteCounts[voter.GetSite()] >= voters.GetQuorumSize() {
			return true
		}
	}
	return false
}

// readVoterClocks returns one reading for each vote of a voter that answers, in ascending order.
// It awaits no further voter once a quorum is within maxQuorumSpread, because the median of all votes is then in that range.
func (c *Client) readVoterClocks(ctx context.Context) (votes []time.Time, quorum int) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	voters := c.GetConfiguration().GetVoterSet()
	quorum = voters.GetQuorumSize()
	var mutex sync.Mutex
	CallNodes(voters.Nodes, func(voter topology.NodeID) error {
		reading, err := transport.CallJSON[time.Time](ctx, c.transport, voter, transport.LaneControl, methodReadClock, struct{}{})
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		votes = append(votes, slices.Repeat([]time.Time{reading}, voters.GetWeight(voter))...)
		slices.SortFunc(votes, time.Time.Compare)
		for index := range len(votes) - quorum + 1 {
			if votes[index+quorum-1].Sub(votes[index]) <= maxQuorumSpread {
				cancel()
			}
		}
		return nil
	})
	return votes, quorum
}

func (c *Client) handleReadClock(context.Context, topology.NodeID, struct{}) (time.Time, error) {
	return c.now(), nil
}
