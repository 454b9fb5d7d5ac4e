package builder

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/codec"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/replication/peer"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// loadTimeout is how long a node may take to report its load. A slower one gets no job.
	loadTimeout = 50 * time.Millisecond
	// minSharedBacklogBytes is the backlog from which other nodes help a leader. Priorities hold only within
	// a node, so on a link with one limit for all nodes their jobs would delay the leader's urgent bodies.
	minSharedBacklogBytes = 4 * peer.PackSize
	// sampledNodeCount is the number of random nodes that are considered beside the replicas while the link is the limit.
	sampledNodeCount = 5
	// minNodeDelay is added to each node's delay, so that differences on an idle network do not count.
	minNodeDelay = 2 * time.Millisecond
)

// jobCounts counts all jobs on this node, and those that it has assigned to others.
type jobCounts struct {
	mutex  sync.Mutex
	counts map[jobQueue]int
}

type jobQueue struct {
	node     topology.NodeID
	priority shard.Priority
}

type nodeLoad struct {
	jobQueue
	jobCount int
	// jobCost weighs each job. In steady replication it is the node's network delay, which rises as its spare capacity falls.
	jobCost time.Duration
}

func (l nodeLoad) getCost() time.Duration { return time.Duration(l.jobCount+1) * max(l.jobCost, 1) }

// addJobs returns the new count of queue.
func (c *jobCounts) addJobs(queue jobQueue, change int) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.counts[queue] += change
	return c.counts[queue]
}

// assignJob adds a job to the first of loads with the lowest cost. A report may lack the jobs that this node has just assigned.
func (c *jobCounts) assignJob(loads []nodeLoad) nodeLoad {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, load := range loads {
		loads[index].jobCount = max(load.jobCount, c.counts[load.jobQueue])
	}
	chosen := slices.MinFunc(loads, func(x, y nodeLoad) int { return cmp.Compare(x.getCost(), y.getCost()) })
	c.counts[chosen.jobQueue]++
	return chosen
}

func (s *Service) getLocalQueue(priority shard.Priority) jobQueue {
	return jobQueue{s.Options.Transport.GetSelf(), priority}
}

// getNetworkDelay returns the shortest round trip to this node's followers, or zero if it leads no shard.
func (s *Service) getNetworkDelay() (delay time.Duration) {
	for _, roundTrip := range s.Options.Host.GetLatencies().RoundTrips {
		delay = min(cmp.Or(delay, roundTrip), roundTrip)
	}
	return delay
}

// loadReplySize covers a job count for each priority, and getNetworkDelay as a big-endian uint64.
const loadReplySize = shard.PriorityCount + 8

// serveLoad serves peer.MethodGetPackLoad.
func (s *Service) serveLoad(call *transport.Request) {
	var reply [shard.PriorityCount]byte
	for priority := range reply {
		reply[priority] = byte(min(s.jobs.addJobs(s.getLocalQueue(shard.Priority(priority)), 0), math.MaxUint8))
	}
	call.Reply(binary.BigEndian.AppendUint64(reply[:], uint64(s.getNetworkDelay())))
}

// listCandidates returns the nodes that may run job, in order of preference. This node knows where the bodies are,
// and another replica must look them up. Any other node must fetch them, which pays only for its share of the link.
func (s *Service) listCandidates(job *Job) []topology.NodeID {
	configuration, local := s.Options.GetConfiguration(), s.getLocalQueue(job.Priority)
	cluster := configuration.Clusters[s.Cluster]
	others, slow := slices.Clone(cluster.Placement[job.Shard]), cluster.Health.ListSlowNodeIDs()
	isLinkLimited := s.Options.Scheduler.IsLinkLimited()
	needsHelp := job.BacklogBytes >= minSharedBacklogBytes && (isLinkLimited || s.jobs.addJobs(local, 0) >= maxLocalJobs)
	if job.isSteady() && !isLinkLimited { // A node that has given up its shards for its round trips has the least traffic.
		needsHelp, slow = true, slices.DeleteFunc(slow, func(id topology.NodeID) bool { return cluster.Health.GetSymptom(id) == control.SymptomRoundTrip })
	}
	if !needsHelp && !slices.Contains(slow, local.node) {
		return []topology.NodeID{local.node}
	}
	if isLinkLimited {
		nodes := configuration.ListNodes(s.Cluster)
		for _, index := range rand.Perm(len(nodes))[:min(sampledNodeCount, len(nodes))] {
			others = append(others, nodes[index].ID)
		}
	}
	if needsHelp && s.Options.Scheduler.IsLinkSaturated() && configuration.GetPrimary() != s.Cluster {
		slow = nil // They have no users, and their shares of the link would be lost.
	}
	candidates := []topology.NodeID{local.node}
	for _, id := range others {
		if !slices.Contains(candidates, id) {
			candidates = append(candidates, id)
		}
	}
	return slices.DeleteFunc(candidates, func(id topology.NodeID) bool { return slices.Contains(slow, id) })
}

// estimateJobCost returns nodeLoad.jobCost for node, which has reported delay.
func (s *Service) estimateJobCost(job *Job, node topology.NodeID, delay time.Duration) time.Duration {
	if !job.isSteady() {
		return 0
	}
	if delay == 0 { // The node leads no shard, so it sends little else.
		return (s.Options.Host.GetLatencies().RoundTrips[node] + minNodeDelay) / 2
	}
	return delay + minNodeDelay
}

// fetchLoads returns the loads of the candidates for job that answer in time, or else this node's.
func (s *Service) fetchLoads(ctx context.Context, job *Job) []nodeLoad {
	ctx, cancel := context.WithTimeout(ctx, loadTimeout+2*s.getNetworkDelay())
	defer cancel()
	candidates := s.listCandidates(job)
	loads := make([]nodeLoad, len(candidates))
	var calls sync.WaitGroup
	for index, id := range candidates {
		calls.Go(func() {
			if reply, _ := s.Options.Transport.Call(ctx, id, transport.LaneRequest, peer.MethodGetPackLoad); len(reply) == loadReplySize {
				delay := time.Duration(binary.BigEndian.Uint64(reply[shard.PriorityCount:]))
				loads[index] = nodeLoad{jobQueue{id, job.Priority}, int(reply[job.Priority]), s.estimateJobCost(job, id, delay)}
			}
		})
	}
	calls.Wait()
	if loads = slices.DeleteFunc(loads, func(load nodeLoad) bool { return load.node == 0 }); len(loads) == 0 {
		return []nodeLoad{{jobQueue: s.getLocalQueue(job.Priority)}}
	}
	return loads
}

// BuildPack runs job on the least loaded of several nodes of this cluster. onAssigned learns at once whether
// it must wait there for other jobs. After a failure, the job's reservation must not be used again.
func (s *Service) BuildPack(ctx context.Context, job *Job, onAssigned func(isQueued bool)) (Result, error) {
	ctx, cancel := context.WithTimeout(ctx, jobTimeout)
	defer cancel()
	chosen := s.jobs.assignJob(s.fetchLoads(ctx, job))
	defer s.jobs.addJobs(chosen.jobQueue, -1)
	onAssigned(chosen.jobCount >= maxLocalJobs)
	if chosen.node == s.Options.Transport.GetSelf() {
		return s.runJob(ctx, job)
	}
	reply, err := s.Options.Transport.Call(ctx, chosen.node, transport.LaneBackground, peer.MethodBuildPack, codec.Encode(job))
	if err != nil {
		s.Options.Transport.Send(chosen.node, transport.LaneBackground, peer.MethodCancelPack, codec.Encode(new(job.getPackID())))
		return Result{}, fmt.Errorf("build a pack on node %s: %w", chosen.node, err)
	}
	return decodeResult(job, reply)
}
