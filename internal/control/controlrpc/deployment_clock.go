package controlrpc

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// The deployment's clock is the median of the three sites' wall clocks. It dates writes and epochs, measures the age of an epoch, and orders nothing.
// A site has one reading however many voters it has, because the nodes of a site usually share a time source.

const (
	// maxClockOffset is how far a date may be from the deployment's clock. No two dates of one instant are then 15 minutes
	// apart, which is as far as a date identifies a key's content.
	maxClockOffset = 5 * time.Minute
	// sampledNodeCount is the number of nodes of a cluster whose median is the cluster's reading.
	sampledNodeCount = 3
)

// clockReference is a reading of the deployment's clock, which the monotonic clock extrapolates.
type clockReference struct {
	date       time.Time
	receivedAt time.Time
	// uncertainty is how far the other of two sites was behind date. Either may have the right time.
	uncertainty time.Duration
	// isConfirmed means that two sites have agreed, or three have answered. Only another confirmed reading replaces it.
	isConfirmed bool
}

func (r *clockReference) extrapolateDate() time.Time { return r.date.Add(time.Since(r.receivedAt)) }

// CorrectWriteTime is correctTime for a caller that holds a lease. Only a call before the first sample can wait for other nodes.
func (c *Client) CorrectWriteTime(ctx context.Context, local time.Time) time.Time {
	if c.clockReference.Load() == nil {
		c.sampleSiteClocks(ctx)
	}
	return c.correctTime(local)
}

// ReadDeploymentTime is correctTime for the node's own wall clock. Use it for a comparison with the date of an epoch. It never waits.
func (c *Client) ReadDeploymentTime() time.Time { return c.correctTime(c.now()) }

// correctTime returns local, a present reading of any wall clock, unless that is over maxClockOffset from the deployment's clock.
func (c *Client) correctTime(local time.Time) time.Time {
	if reference := c.clockReference.Load(); reference != nil {
		if date := reference.extrapolateDate(); date.Sub(local).Abs() > maxClockOffset {
			return date
		}
	}
	return local
}

// sampleClocks keeps the reference of correctTime current.
func (c *Client) sampleClocks(ctx context.Context) {
	for {
		c.sampleSiteClocks(ctx)
		interval := clockSampleLifetime
		isConfirmed := c.clockReference.Load() != nil && c.clockReference.Load().isConfirmed
		if !isConfirmed && !c.IsPrimary() {
			interval = RenewalInterval // The contact that brings a lease should bring a reference first.
		}
		if wait.Sleep(ctx, interval) != nil {
			return
		}
	}
}

// sampleSiteClocks updates c.clockReference, unless the answers are weaker evidence than it is.
func (c *Client) sampleSiteClocks(ctx context.Context) {
	configuration, previous := c.GetConfiguration(), c.clockReference.Load()
	readings := c.readClocks(ctx, listSampledNodes(configuration), methodReadClock)
	if len(readings) == 0 {
		return
	}
	siteTimes := computeSiteTimes(readings)
	date, isConfirmed := selectDeploymentTime(siteTimes)
	if !isConfirmed && previous != nil && previous.isConfirmed {
		return
	}
	sample := &clockReference{date: date, receivedAt: time.Now(), isConfirmed: isConfirmed}
	if len(siteTimes) == 2 {
		sample.uncertainty = siteTimes[0].Sub(siteTimes[1]).Abs()
	}
	if !isConfirmed && configuration.ClusterVersion >= release.VersionSettledKeys { // A node that has kept running may have a confirmed reading.
		if references := c.readClocks(ctx, slices.Collect(maps.Keys(readings)), methodReadClockReference); len(references) > 0 {
			sample = &clockReference{date: findMedian(slices.Collect(maps.Values(references))), receivedAt: time.Now(), isConfirmed: true}
		}
	}
	if sample.isConfirmed {
		c.clockReference.Store(sample)
	} else {
		c.clockReference.CompareAndSwap(previous, sample) // A concurrent call may have stored a confirmed one.
	}
}

// listSampledNodes returns the witness and sampledNodeCount nodes of each cluster. It prefers voters, which are replaced when they fail.
func listSampledNodes(configuration *control.Configuration) (sampled []topology.NodeID) {
	for _, site := range [...]topology.Site{topology.ClusterA, topology.ClusterB, topology.Witness} {
		var voters, others []topology.NodeID
		for _, node := range configuration.ListNodeIDs(site) {
			if slices.Contains(configuration.Voters, node) {
				voters = append(voters, node)
			} else {
				others = append(others, node)
			}
		}
		nodes := slices.Concat(voters, others)
		sampled = append(sampled, nodes[:min(len(nodes), sampledNodeCount)]...)
	}
	return sampled
}

// readClocks returns the nonzero answers of nodes to method, each advanced to the moment of the return.
func (c *Client) readClocks(ctx context.Context, nodes []topology.NodeID, method transport.Method) map[topology.NodeID]time.Time {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	var mutex sync.Mutex
	answers := map[topology.NodeID]clockReference{}
	CallNodes(nodes, func(node topology.NodeID) error {
		date, err := transport.CallJSON[time.Time](ctx, c.transport, node, transport.LaneControl, method, struct{}{})
		if err == nil && !date.IsZero() {
			mutex.Lock()
			defer mutex.Unlock()
			answers[node] = clockReference{date: date, receivedAt: time.Now()}
		}
		return err
	})
	readings := make(map[topology.NodeID]time.Time, len(answers))
	for node, answer := range answers {
		readings[node] = answer.extrapolateDate()
	}
	return readings
}

// computeSiteTimes returns one time for each site that has a reading.
func computeSiteTimes(readings map[topology.NodeID]time.Time) (siteTimes []time.Time) {
	bySite := map[topology.Site][]time.Time{}
	for node, reading := range readings {
		bySite[node.GetSite()] = append(bySite[node.GetSite()], reading)
	}
	for _, siteReadings := range bySite {
		siteTimes = append(siteTimes, findMedian(siteReadings))
	}
	return siteTimes
}

// selectDeploymentTime takes the times of one to three sites.
func selectDeploymentTime(siteTimes []time.Time) (date time.Time, isConfirmed bool) {
	date = findMedian(siteTimes)
	if len(siteTimes) == 2 {
		return date, siteTimes[0].Sub(siteTimes[1]).Abs() <= maxClockOffset
	}
	return date, len(siteTimes) > 2
}

// findMedian sorts times. Of two middle ones it returns the later: ages count from a date, so too early a date would expire an object early.
func findMedian(times []time.Time) time.Time {
	slices.SortFunc(times, time.Time.Compare)
	return times[len(times)/2]
}

// handleReadClockReference returns the zero time unless the node has a confirmed reading.
func (c *Client) handleReadClockReference(context.Context, topology.NodeID, struct{}) (time.Time, error) {
	if reference := c.clockReference.Load(); reference != nil && reference.isConfirmed {
		return reference.extrapolateDate(), nil
	}
	return time.Time{}, nil
}
