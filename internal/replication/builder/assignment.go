package builder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// helperCostFactor favours the leader, which knows where its bodies are. Another replica must look them up.
	helperCostFactor = 1.5
	// durationSampleWeight is the weight of one job in the estimate of a node's duration.
	durationSampleWeight = 0.5
	// sampleLifetime is the time after which another replica gets one job, to show its current speed.
	sampleLifetime = 3 * time.Second
	// minDuration stands for an unknown duration.
	minDuration = 100 * time.Millisecond
	// failureCost is the duration that a failed job counts as.
	failureCost = time.Minute
)

// loadTable holds what this node knows about the builders of its cluster. The zero value is empty.
type loadTable struct {
	mutex sync.Mutex
	loads map[topology.NodeID]*nodeLoad
}

type nodeLoad struct {
	jobCount   int           // Assigned by this node, and not finished.
	duration   time.Duration // Of a full pack; zero before the first.
	sampledAt  time.Time
	progressAt time.Time // When a job last ended, or was assigned to the idle node.
}

// estimateDuration returns the seconds that the node's next job will take at least.
func (l *nodeLoad) estimateDuration() float64 {
	duration := max(l.duration, minDuration)
	if l.jobCount > 0 {
		duration = max(duration, time.Since(l.progressAt))
	}
	return duration.Seconds()
}

// assignJob adds a job to the one of candidates that should finish it first. self is preferred.
func (t *loadTable) assignJob(self topology.NodeID, candidates []topology.NodeID) topology.NodeID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.loads == nil {
		t.loads = map[topology.NodeID]*nodeLoad{}
	}
	for _, node := range candidates {
		t.loads[node] = cmp.Or(t.loads[node], new(nodeLoad))
	}
	own := cmp.Or(t.loads[self], new(nodeLoad))
	estimateCost := func(node topology.NodeID) float64 {
		load := t.loads[node]
		if own.duration > 0 && load.jobCount == 0 && time.Since(load.sampledAt) > sampleLifetime {
			return 0
		}
		cost := load.estimateDuration()
		if node != self {
			cost *= helperCostFactor
		}
		if node != self || load.duration == 0 { // A duration includes the wait for other jobs, so the count only spreads a burst.
			cost *= 1 + float64(load.jobCount)/maxRunningJobs
		}
		return cost
	}
	chosen := slices.MinFunc(candidates, func(x, y topology.NodeID) int { return cmp.Compare(estimateCost(x), estimateCost(y)) })
	if t.loads[chosen].jobCount++; t.loads[chosen].jobCount == 1 {
		t.loads[chosen].progressAt = time.Now()
	}
	return chosen
}

// endJob removes a job from node. A zero duration is no sample.
func (t *loadTable) endJob(node topology.NodeID, duration time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	load := t.loads[node]
	if load.jobCount, load.progressAt = load.jobCount-1, time.Now(); duration == 0 {
		return
	}
	if time.Since(load.sampledAt) > sampleLifetime {
		load.duration = duration
	}
	load.duration += time.Duration(durationSampleWeight * float64(duration-load.duration))
	load.sampledAt = time.Now()
}

// listCandidates returns the replicas of a shard that are not marked slow, or else this node.
func (s *Service) listCandidates(id topology.ShardID) []topology.NodeID {
	self := s.options.Transport.GetSelf()
	cluster := s.options.GetConfiguration().Clusters[self.GetSite()]
	slow := cluster.Health.ListSlowNodeIDs()
	candidates := slices.DeleteFunc(slices.Clone(cluster.Placement[id]), func(node topology.NodeID) bool { return slices.Contains(slow, node) })
	if len(candidates) == 0 {
		return []topology.NodeID{self}
	}
	return candidates
}

// buildPack runs a job on one of its shard's replicas. isFull says that its duration is comparable with others'.
func (s *Service) buildPack(ctx context.Context, requested *job, isFull bool) (built result, err error) {
	self := s.options.Transport.GetSelf()
	candidates := []topology.NodeID{self}
	if isFull {
		candidates = s.listCandidates(requested.Shard)
	}
	node, start := s.loads.assignJob(self, candidates), time.Now()
	jobContext, cancel := context.WithTimeout(ctx, jobTimeout)
	defer cancel()
	if node == self {
		built, err = s.runJob(jobContext, requested)
	} else if built, err = s.delegateJob(jobContext, node, requested); err != nil {
		err = fmt.Errorf("%w on node %s: %w", errHelperFailed, node, err)
	}
	switch {
	case !isFull || ctx.Err() != nil || node == self && errors.Is(err, errLinkScarce):
		s.loads.endJob(node, 0)
	case node != self && (err != nil || built.Pack == nil): // One that fails at once would otherwise get every job. One that lags finds no body.
		s.loads.endJob(node, failureCost)
	default:
		s.loads.endJob(node, max(time.Since(start), 1))
	}
	return built, err
}

var errHelperFailed = errors.New("cannot build a pack")

func (s *Service) delegateJob(ctx context.Context, node topology.NodeID, requested *job) (result, error) {
	reply, err := s.options.Transport.Call(ctx, node, transport.LaneBackground, methodBuildPack, codec.Encode(requested))
	if err != nil {
		return result{}, err
	}
	return decodeResult(requested, reply)
}
