package admin

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// historyTimeout applies to a node that has answered the preceding report. An hour of its samples has up to 400 kB.
	historyTimeout = 10 * time.Second
	// maxRelayedHistory bounds what is fetched on the control lane, which leases share.
	maxRelayedHistory = time.Minute
)

// HistoryPoint describes the HistoryInterval around Time. A cluster is absent if none of its nodes has a sample.
type HistoryPoint struct {
	Time     time.Time                         `json:"time"`
	Clusters map[topology.Site]*ClusterHistory `json:"clusters"`
}

// ClusterHistory is one cluster's part of a HistoryPoint.
type ClusterHistory struct {
	Traffic *Traffic `json:"traffic"`
	// MissingNodeCount is the number of nodes without a sample. Traffic lacks their requests.
	MissingNodeCount int `json:"missing_nodes"`
	// BacklogObjects is nil unless every shard had a leader that has a sample.
	BacklogObjects *int64 `json:"backlog_objects"`
}

// GetHistory returns a point for each HistoryInterval of the last duration, oldest first. A node loses its samples when it restarts.
func (c *Client) GetHistory(ctx context.Context, duration time.Duration) ([]HistoryPoint, error) {
	c.mutex.Lock()
	taken := c.latest
	c.mutex.Unlock()
	if taken == nil || time.Since(taken.takenAt) > fullTimeoutInterval {
		var err error
		if taken, err = c.takeSnapshot(ctx); err != nil {
			return nil, err
		}
	}
	duration = min(duration, HistoryDuration)
	isLinkDown, askedAt := taken.isLinkDown(), time.Now()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	samples := map[topology.NodeID][]historySample{}
	for node, response := range taken.responses {
		if response.err != nil || node.GetSite() == topology.Witness {
			continue
		}
		lane, maxAge := transport.LaneBulk, duration+HistoryInterval
		if transport.AreInOppositeClusters(c.transport.GetSelf(), node) && (isLinkDown || duration <= maxRelayedHistory) {
			lane, maxAge = transport.LaneControl, min(maxAge, maxRelayedHistory)
		}
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, historyTimeout)
			defer cancel()
			received, _ := transport.CallJSON[[]historySample](ctx, c.transport, node, lane, methodReadHistory, maxAge) // A failure leaves a gap.
			mutex.Lock()
			defer mutex.Unlock()
			samples[node] = received
		})
	}
	calls.Wait()
	return buildHistory(taken.deployment, samples, askedAt, duration), ctx.Err()
}

// buildHistory takes samples whose ages count from askedAt. Its points end with the last interval that every node has sampled.
func buildHistory(current *deployment, samples map[topology.NodeID][]historySample, askedAt time.Time, duration time.Duration) []HistoryPoint {
	end := askedAt.Add(-HistoryInterval).Truncate(HistoryInterval)
	points := make([]HistoryPoint, duration/HistoryInterval)
	start := end.Add(-time.Duration(len(points)-1) * HistoryInterval)
	for index := range points {
		points[index] = HistoryPoint{Time: start.Add(time.Duration(index) * HistoryInterval).UTC(), Clusters: map[topology.Site]*ClusterHistory{}}
	}
	for _, site := range topology.Clusters {
		totals, nodeCount := make([]historyTotal, len(points)), 0
		for _, node := range current.Nodes {
			if node.ID.GetSite() != site {
				continue
			}
			nodeCount++
			nodeSamples, index := samples[node.ID], len(points)
			// Counting the intervals back from the newest sample keeps a timer's jitter from putting two samples into one point.
			for position := len(nodeSamples) - 1; position >= 0; position-- {
				if position == len(nodeSamples)-1 {
					index = int(math.Floor(float64(askedAt.Add(-nodeSamples[position].Age).Sub(start)) / float64(HistoryInterval)))
				} else {
					index -= max(1, int(math.Round(float64(nodeSamples[position].Age-nodeSamples[position+1].Age)/float64(HistoryInterval))))
				}
				if 0 <= index && index < len(points) {
					totals[index].addSample(&nodeSamples[position])
				}
			}
		}
		for index := range totals {
			if total := &totals[index]; total.nodeCount > 0 {
				points[index].Clusters[site] = total.describeCluster(nodeCount, current.ShardCount)
			}
		}
	}
	return points
}

// historyTotal sums the samples that a cluster's nodes took in one interval.
type historyTotal struct {
	nodeCount int
	traffic   trafficCounters
	backlogs  map[topology.ShardID]int64
}

func (t *historyTotal) addSample(sample *historySample) {
	if t.nodeCount++; t.backlogs == nil {
		t.backlogs = map[topology.ShardID]int64{}
	}
	t.traffic.addIncrease(&trafficCounters{}, &sample.Traffic)
	for id, count := range sample.Backlogs {
		t.backlogs[id] = max(t.backlogs[id], count)
	}
}

func (t *historyTotal) describeCluster(nodeCount, shardCount int) *ClusterHistory {
	history := &ClusterHistory{Traffic: t.traffic.describeRates(HistoryInterval.Seconds()), MissingNodeCount: nodeCount - t.nodeCount}
	if len(t.backlogs) == shardCount {
		history.BacklogObjects = new(int64)
		for _, count := range t.backlogs {
			*history.BacklogObjects += count
		}
	}
	return history
}
