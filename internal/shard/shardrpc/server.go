package shardrpc

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

// Sizes of the worker pools. Bulk reads and listings have their own, so that they never
// delay a small read or each other.
const (
	readWorkerCount = 16
	readQueueSize   = 4096
	bulkWorkerCount = 8
	bulkQueueSize   = 1024
	listWorkerCount = 8
	// listQueueSize exceeds the batches that the gateways admit. They refuse a listing before
	// any work is done, whereas a refusal here wastes the work of every other node.
	listQueueSize = 4096
)

// ServerOptions configures a Server.
type ServerOptions struct {
	Transport *transport.Transport
	Host      *multiraft.Host
	Scheduler *scheduler.Scheduler
	Now       func() time.Time // The wall clock, for Last-Modified.
	// ShouldDelayUpload, if set, reports whether an upload must wait for space that is being freed.
	// lacksSpace says that it would otherwise be refused. It must not block.
	ShouldDelayUpload func(group *multiraft.Group, lacksSpace bool) bool
}

// Server answers the requests that Routers send to this node's shards.
type Server struct {
	transport         *transport.Transport
	host              *multiraft.Host
	readWorkers       *workerPool
	bulkWorkers       *workerPool
	listWorkers       *workerPool
	uploads           uploadBacklogs
	shouldDelayUpload func(group *multiraft.Group, lacksSpace bool) bool
	pullerLookup      atomic.Pointer[PullerLookup]
	settlementLookup  atomic.Pointer[SettlementLookup]
	shippingRequester atomic.Pointer[ShippingRequester]
	writeHandlers     map[transport.Method]func(Request)
	scheduler         *scheduler.Scheduler
	clock             *wallClock

	localReadMutex sync.RWMutex // Held for reading by each local read; guards isClosed.
	isClosed       bool
}

// NewServer registers the handlers of this package.
func NewServer(options ServerOptions) *Server {
	s := &Server{
		transport:         options.Transport,
		host:              options.Host,
		scheduler:         options.Scheduler,
		shouldDelayUpload: options.ShouldDelayUpload,
		clock:             newWallClock(options.Now),
		readWorkers:       newWorkerPool(readWorkerCount, readQueueSize),
		bulkWorkers:       newWorkerPool(bulkWorkerCount, bulkQueueSize),
		listWorkers:       newWorkerPool(listWorkerCount, listQueueSize),
		uploads:           uploadBacklogs{backlogs: map[topology.ShardID]*scheduler.Backlog{}},
	}
	s.Handle(methodFindLeader, s.announceLeader)
	s.handleIfServing(methodPropose, handlePropose)
	s.writeHandlers = map[transport.Method]func(Request){
		methodProposeUpload: s.handleProposeUpload,
		methodProposeEdit:   handleProposeEdit,
		methodProposeDelete: s.handleProposeDelete,
		methodProposePacked: s.handleProposePacked,
	}
	for method, handler := range s.writeHandlers {
		s.handleIfServing(method, handler)
	}
	s.handleIfServing(methodProposeDependent, s.handleDependentWrite)
	s.handleIfServing(methodReservePacks, handleReservePacks)
	s.Handle(methodRenewBlob, handleRenewBlob)
	s.HandleBlocking(methodReadCopies, handleReadCopies)
	s.HandleRead(methodReadObject, s.handleReadObject)
	s.HandleRead(methodAwaitShipping, s.handleAwaitShipping)
	s.handleRead(methodReadUpload, s.bulkWorkers, s.handleReadUpload)
	s.handleRead(methodReadImportState, s.bulkWorkers, handleReadImportState)
	s.handleRead(methodHasBucketRecords, s.bulkWorkers, handleHasBucketRecords)
	s.handleIfServing(methodProposeImport, s.handleProposeImport)
	s.handleRead(methodReadChunk, s.bulkWorkers, handleReadChunk)
	s.transport.Handle(methodList, s.handleList)
	return s
}

// Close waits for the reads that are running. The store must still be open.
func (s *Server) Close() {
	s.localReadMutex.Lock()
	s.isClosed = true
	s.localReadMutex.Unlock()
	s.readWorkers.close()
	s.bulkWorkers.close()
	s.listWorkers.close()
}

// Request is a request from Router.Call to a shard that this node leads.
type Request struct {
	From    topology.NodeID
	ID      topology.ShardID
	Group   *multiraft.Group
	Shard   *shard.Shard
	Payload []byte // Owned by the handler.

	call        *transport.Request
	clock       *wallClock
	incarnation uint32 // Of the shardReference.
	// readTerm is the term in which a read was admitted, or zero for another request.
	readTerm   uint64
	receivedAt time.Time
	pull       PullResult
	unpulled   *object.Record // See ObjectReply.
}

// Reply answers the request. It may run on any goroutine and never blocks.
func (r Request) Reply(parts ...[]byte) {
	if r.hasOutlivedTerm() {
		r.ReplyError(multiraft.ErrNotLeader)
		return
	}
	r.call.Reply(parts...)
}

// ReleasePayload lets the transport reuse the memory of Payload, which nothing may refer to afterwards.
func (r Request) ReleasePayload() { r.call.ReleasePayload() }

func (r Request) replyToWrite(result *shard.WriteResult) {
	r.Reply(msgp.AppendUint8(msgp.AppendDuration(codec.Encode(result), time.Since(r.receivedAt)), uint8(r.pull)))
}

// hasOutlivedTerm reports whether a read may have seen entries of a later leader.
// That leader may not have applied them yet, and answers leased reads without them.
func (r Request) hasOutlivedTerm() bool {
	return r.readTerm != 0 && r.Group.GetStatus().Term != r.readTerm
}

// replyWithBody answers a read, unless too many replies await the network.
func (r Request) replyWithBody(header, body []byte) error {
	if r.hasOutlivedTerm() {
		return multiraft.ErrNotLeader
	}
	if !r.call.TryReply(header, body) {
		return ErrOverloaded
	}
	return nil
}

// ReplyError answers the request with an error. The Router acts on those of
// Group.Propose and Group.ReadIndex, and returns any other to its caller as a
// refusal that had no effect.
func (r Request) ReplyError(err error) {
	switch {
	case errors.Is(err, multiraft.ErrNotLeader):
		err = newNotLeaderError(r.Group.GetStatus().Leader)
	case errors.Is(err, multiraft.ErrOverloaded):
		err = ErrOverloaded
	case errors.Is(err, multiraft.ErrOutcomeUnknown):
		err = ErrOutcomeUnknown
	}
	r.call.ReplyError(err)
}

func newNotLeaderError(leader topology.NodeID) error {
	return &transport.Error{Code: codeNotLeader, Message: leader.String()}
}

// Handle registers the handler of a method of Router.Call. It runs only on a
// replica that considers itself the leader, and it must not block.
func (s *Server) Handle(method transport.Method, handler func(Request)) {
	s.transport.Handle(method, func(call *transport.Request) {
		reference, payload, err := decodeHeader(call.Payload)
		if err != nil {
			call.ReplyError(fmt.Errorf("method %d: %w", method, err))
			return
		}
		group, leader := s.findLedGroup(reference.ID)
		if group == nil {
			call.ReplyError(newNotLeaderError(leader))
			return
		}
		handler(Request{
			From: call.From, ID: reference.ID, Group: group, Shard: getShard(group), Payload: payload,
			call: call, clock: s.clock, incarnation: reference.Incarnation, receivedAt: time.Now(),
		})
	})
}

// HandleBlocking is Handle for a handler that reads the disk. It runs on a worker.
func (s *Server) HandleBlocking(method transport.Method, handler func(Request) error) {
	s.Handle(method, func(request Request) {
		if !s.bulkWorkers.submitTask(readTask{request: request, handler: handler}) {
			request.ReplyError(ErrOverloaded)
		}
	})
}

// handleIfServing is Handle for users' requests, which a restored shard refuses until it is reconciled.
func (s *Server) handleIfServing(method transport.Method, handler func(Request)) {
	s.Handle(method, func(request Request) {
		if isUserMethod(method) {
			s.scheduler.ObserveUserRequest()
		}
		if !isServing(request.Group, request.incarnation) {
			request.ReplyError(newNotLeaderError(s.findRestoringLeader(request.Group, request.incarnation)))
			return
		}
		handler(request)
	})
}

func isServing(group *multiraft.Group, incarnation uint32) bool {
	return getShard(group).IsReconciled(max(incarnation, group.GetStatus().GetIncarnation()))
}

// findRestoringLeader returns the node to ask again for a led group that is not serving:
// this one, or zero if incarnation has replaced the group.
func (s *Server) findRestoringLeader(group *multiraft.Group, incarnation uint32) topology.NodeID {
	if group.GetStatus().GetIncarnation() < incarnation {
		return 0
	}
	return s.transport.GetSelf()
}

// HandleRead is handleIfServing for a short linearizable read. The handler runs on a
// worker once the shard has applied every earlier write, and may read the disk.
func (s *Server) HandleRead(method transport.Method, handler func(Request) error) {
	s.handleRead(method, s.readWorkers, handler)
}

// HandleBulkRead is HandleRead for a read of many rows.
func (s *Server) HandleBulkRead(method transport.Method, handler func(Request) error) {
	s.handleRead(method, s.listWorkers, handler)
}

func (s *Server) handleRead(method transport.Method, workers *workerPool, handler func(Request) error) {
	s.handleIfServing(method, func(request Request) {
		request.readTerm = request.Group.GetStatus().Term
		submitRead(request, workers, handler)
	})
}

// submitRead passes request to workers once this replica is confirmed as the leader.
func submitRead(request Request, workers *workerPool, handler func(Request) error) {
	request.Group.ReadIndex(func(err error) {
		if err != nil {
			request.ReplyError(convertReadIndexError(err))
			return
		}
		if !workers.submitTask(readTask{request: request, handler: handler}) {
			request.ReplyError(ErrOverloaded)
		}
	})
}

// convertReadIndexError makes the Router try another replica, unless err is overload.
func convertReadIndexError(err error) error {
	if errors.Is(err, multiraft.ErrOverloaded) {
		return err
	}
	return multiraft.ErrNotLeader
}

// findLedGroup returns the group of a shard that this node leads. Otherwise it
// returns nil and the leader, if one is known.
func (s *Server) findLedGroup(id topology.ShardID) (*multiraft.Group, topology.NodeID) {
	if multiraft.GroupID(id).IsControl() {
		return nil, 0
	}
	group := s.host.GetGroup(multiraft.GroupID(id))
	if group == nil {
		return nil, 0
	}
	if status := group.GetStatus(); !status.IsLeader {
		return nil, status.Leader
	}
	return group, 0
}

func getShard(group *multiraft.Group) *shard.Shard { return group.GetStateMachine().(*shard.Shard) }

func (s *Server) announceLeader(request Request) {
	s.transport.Send(request.From, transport.LaneRequest, methodAnnounceLeader, encodeHeader(shardReference{ID: request.ID}))
}

func isUserMethod(method transport.Method) bool {
	return method >= methodPropose && method <= methodList
}
