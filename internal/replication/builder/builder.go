// Package builder turns bodies of one cluster into a pack on the disks of the other.
//
// A node of the sending cluster reads the bodies. It normally encrypts and encodes them too, and streams each fragment
// to its disk. While the link is the limit, it relays the plain bodies to a node of the receiving cluster, which does that.
package builder

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/codec"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/packwriter"
	"github.com/epochstore/epochstore/internal/replication/peer"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/routing"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// jobTimeout allows for a slow link, and ends before the reservation does.
	jobTimeout = packwriter.HoldTimeout / 2
	// maxRunningJobs bounds the packs of each priority in a node's memory.
	maxRunningJobs = 6
	// maxLocalJobs is the number of jobs from which a leader that is not limited by the link asks its replicas to help.
	maxLocalJobs = 4
	// bulkDelay is a little more than an inline body's time in the queue of a node that keeps up.
	bulkDelay = 2 * time.Second
	// A job reads its bodies in concurrent steps, so that cold disks and the nodes of a pack work in parallel.
	readStepCount = 8
)

// packBuffer has room for the request that completes a pack, and for the manifest.
type packBuffer [peer.PackSize + 2*object.ChunkSize]byte

var packBuffers = sync.Pool{New: func() any { return new(packBuffer) }}

// Service builds and relays packs on one node, and assigns the jobs of the shards that it leads.
type Service struct {
	*peer.Node
	link        *admission.Resource
	slots       [shard.PriorityCount]*semaphore.Weighted
	bulkSlots   *semaphore.Weighted // For relayed jobs only, which hold no pack in memory.
	jobs        jobCounts
	cancels     sync.Map      // From the pack.ID of each job of another node to its context.CancelFunc.
	helpedShard atomic.Uint32 // The topology.ShardID of the latest job of another node.
}

// Start registers the handlers of node. link is its path to the other cluster.
func Start(node *peer.Node, link *admission.Resource) *Service {
	s := &Service{Node: node, link: link, jobs: jobCounts{counts: map[jobQueue]int{}}}
	s.bulkSlots = semaphore.NewWeighted(maxRunningJobs)
	for priority := range s.slots {
		s.slots[priority] = semaphore.NewWeighted(maxRunningJobs)
	}
	// One flow paces the jobs of all other leaders.
	ctx := node.Options.Scheduler.WithShippingFlow(node.Context, node.Cluster.GetPeer(), s.estimateHelpedBacklog)
	s.registerHandler(ctx, peer.MethodBuildPack, s.serveJob)
	s.registerHandler(ctx, peer.MethodRelayPack, s.serveRelay)
	node.Options.Transport.Handle(peer.MethodGetPackLoad, s.serveLoad)
	node.Options.Transport.Handle(peer.MethodCancelPack, s.cancelJob)
	return s
}

// estimateHelpedBacklog returns zero unless the node has a replica of helpedShard.
func (s *Service) estimateHelpedBacklog() admission.Cost {
	group := s.Options.Host.GetGroup(multiraft.GroupID(s.helpedShard.Load()))
	if group == nil {
		return 0
	}
	replica := group.GetStateMachine().(*shard.Shard)
	return admission.EstimateCost(replica.CountBacklogObjects(), replica.GetBacklogBytes())
}

func (s *Service) registerHandler(ctx context.Context, method transport.Method, handler func(ctx context.Context, payload []byte) (Result, error)) {
	s.Options.Transport.Handle(method, func(call *transport.Request) {
		isStarted := s.StartGoroutine(func() {
			ctx, cancel := context.WithTimeout(ctx, jobTimeout)
			defer cancel()
			defer context.AfterFunc(call.GetContext(), cancel)()
			if result, err := handler(ctx, call.Payload); err != nil {
				call.ReplyError(err)
			} else {
				call.Reply(codec.Encode(&result))
			}
		})
		if !isStarted {
			call.ReplyError(transport.ErrClosed)
		}
	})
}

func decodeJob(payload []byte) (*Job, error) {
	job := new(Job)
	if _, err := job.UnmarshalMsg(payload); err != nil {
		return nil, fmt.Errorf("decode a pack job: %w", err)
	}
	if job.Class >= admission.ClassCount || job.Priority >= shard.PriorityCount {
		return nil, fmt.Errorf("a pack job has the unknown class %d or priority %d", job.Class, job.Priority)
	}
	if len(job.Sizes) != len(job.Bodies) || len(job.Bodies) == 0 {
		return nil, fmt.Errorf("a pack job has %d sizes for %d bodies", len(job.Sizes), len(job.Bodies))
	}
	return job, nil
}

func decodeResult(job *Job, reply []byte) (result Result, err error) {
	if _, err = result.UnmarshalMsg(reply); err == nil && len(result.Extents) != len(job.Bodies) {
		err = fmt.Errorf("the result of a pack job has %d extents, expected %d", len(result.Extents), len(job.Bodies))
	}
	return result, err
}

func (s *Service) serveJob(ctx context.Context, payload []byte) (Result, error) {
	job, err := decodeJob(payload)
	if err != nil {
		return Result{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.helpedShard.Store(uint32(job.Shard))
	s.cancels.Store(job.getPackID(), cancel)
	defer s.cancels.Delete(job.getPackID())
	local := s.getLocalQueue(job.Priority)
	s.jobs.addJobs(local, 1)
	defer s.jobs.addJobs(local, -1)
	return s.runJob(admission.WithClass(ctx, job.Class), job)
}

// cancelJob serves peer.MethodCancelPack. A job that it misses only wastes the link.
func (s *Service) cancelJob(call *transport.Request) {
	var id pack.ID
	if _, err := id.UnmarshalMsg(call.Payload); err != nil {
		return
	}
	if cancel, found := s.cancels.Load(id); found {
		cancel.(context.CancelFunc)()
	}
}

// runJob reads the bodies only when it is the job's turn, so content that was replaced meanwhile stays off the link.
func (s *Service) runJob(ctx context.Context, job *Job) (Result, error) {
	slots := s.slots[job.Priority]
	var delay time.Duration
	if job.IsBulk {
		slots, delay = s.bulkSlots, bulkDelay
	}
	if job.Priority == shard.PriorityUrgent && job.countBytes() <= sectionSize {
		delay = -jobTimeout // The offer pipeline may be waiting for it, with deletes and revocations behind.
	} else {
		if err := slots.Acquire(ctx, 1); err != nil {
			return Result{}, err
		}
		defer slots.Release(1)
	}
	ctx = admission.BeginBulkJob(ctx, delay)
	if job.MustRelay || job.IsBulk || s.Options.Scheduler.IsLinkLimited() {
		return s.relayBodies(ctx, job)
	}
	return s.sendFragments(ctx, job)
}

func (s *Service) sendFragments(ctx context.Context, job *Job) (Result, error) {
	s.Counters.DirectPacks.Add(1)
	bodies, err := s.readBodies(ctx, job.Shard, job.Bodies)
	if err != nil {
		return Result{}, err
	}
	buffer := packBuffers.Get().(*packBuffer)
	defer packBuffers.Put(buffer)
	return writePack(job, bodies, buffer[:], func(id pack.ID, data []byte) (pack.Layout, error) {
		return s.Options.Packs.WriteRemote(ctx, id, data, job.Reservation.Targets)
	})
}

// readBodies returns the verified bytes of bodies of shard id, or nil for one that is absent.
func (s *Service) readBodies(ctx context.Context, id topology.ShardID, references []shard.BodyReference) ([][]byte, error) {
	bodies, stepLength := make([][]byte, len(references)), len(references)/readStepCount+1
	reads, ctx := errgroup.WithContext(ctx)
	for start := 0; start < len(bodies); start += stepLength {
		end := min(start+stepLength, len(bodies))
		reads.Go(func() error { return s.readStep(ctx, id, references[start:end], bodies[start:end]) })
	}
	return bodies, reads.Wait()
}

// readStep fills bodies from the node's replica of shard id. If that lags or does not exist, the leader supplies them.
func (s *Service) readStep(ctx context.Context, id topology.ShardID, references []shard.BodyReference, bodies [][]byte) error {
	if group := s.Options.Host.GetGroup(multiraft.GroupID(id)); group != nil {
		local, err := group.GetStateMachine().(*shard.Shard).ReadReferencedBodies(ctx, references)
		if copy(bodies, local); group.GetStatus().IsLeader {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, peer.HeartbeatTimeout)
	defer cancel()
	return shard.CompleteBodies(references, bodies, func(query *shard.BodyQuery) (shard.BodyReply, error) {
		return s.Options.ShardClient.QueryBodies(ctx, routing.Address{Cluster: s.Cluster, Shard: id}, query)
	})
}

// writePack builds the pack of job in buffer and passes it to write. It clears bodies, so that their memory is free meanwhile.
func writePack(job *Job, bodies [][]byte, buffer []byte, write func(pack.ID, []byte) (pack.Layout, error)) (result Result, err error) {
	built := packwriter.NewBuilder(job.Reservation.Number, buffer)
	result.Extents = make([]pack.Extent, len(bodies))
	for index, body := range bodies {
		if len(body) > 0 {
			result.Extents[index] = built.Add(job.Bodies[index].RowKey, body)
		}
	}
	if clear(bodies); built.GetSize() == 0 {
		return result, nil
	}
	data, command := built.Finish()
	command.Layout, err = write(job.getPackID(), data)
	result.Pack = command
	return result, err
}
