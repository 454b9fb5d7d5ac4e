// Package builder turns the bodies of a standby's backlog into packs on the disks of the primary.
//
// A shard's leader collects only the locations of bodies. One of the shard's replicas reads them, encrypts and
// encodes them, and streams each fragment to the node that stores it. The cluster with users thus receives and writes
// each byte once, and its leaders get only records. After any failure the caller sends the plain bodies instead.
package builder

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/base/freelist"
	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/packstore"
	"github.com/epochstore/epochstore/internal/pack/packwriter"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// PackSize is the size of the bodies at which a pack is full.
	PackSize = 8 << 20
	// maxRunningJobs bounds the packs in a node's memory.
	maxRunningJobs = 6
	// jobTimeout allows for slow disks, and ends before the reservation does.
	jobTimeout = packwriter.HoldTimeout / 5
	// A job reads its bodies in steps of about readStepSize bytes, so that they are encrypted while they are in
	// the processor's cache. maxConcurrentSteps lets cold disks and the nodes of a pack work in parallel.
	readStepSize       = 512 << 10
	maxConcurrentSteps = 4
	linkPollInterval   = 100 * time.Millisecond
)

// packBuffer has room for the request that completes a pack, and for the manifest.
type packBuffer [PackSize + 2*object.ChunkSize]byte

var packBuffers freelist.List[packBuffer]

// Store writes packs to the other cluster.
type Store interface {
	WriteRemote(ctx context.Context, id pack.ID, data []byte, destination *packstore.RemoteDestination) (pack.Layout, error)
}

// Options configures a Service.
type Options struct {
	Transport        *transport.Transport
	Host             *multiraft.Host
	Scheduler        *scheduler.Scheduler
	Packs            Store
	GetConfiguration func() *control.Configuration
}

// Service builds packs on one node, and assigns the jobs of the shards that the node leads.
type Service struct {
	options    Options
	meter      LinkMeter
	loads      loadTable
	jobSlots   chan struct{}
	servedJobs sync.Map // From jobID to the context.CancelFunc of another node's job.
	paths      sync.Map // From topology.NodeID to *nodePath.
	// probeLink replaces the links of paths until the link is known to be ample. Their smallest windows together would flood a slow one.
	probeLink  *scheduler.Link
	builtCount atomic.Uint64

	context    context.Context
	cancel     context.CancelFunc
	mutex      sync.Mutex // Orders startGoroutine and Close.
	goroutines sync.WaitGroup
}

// Start registers the handler of a node's builder.
func Start(options Options) *Service {
	s := &Service{options: options, jobSlots: make(chan struct{}, maxRunningJobs)}
	s.probeLink = s.NewLink()
	s.context, s.cancel = context.WithCancel(context.Background())
	options.Transport.Handle(methodBuildPack, s.serveJob)
	options.Transport.Handle(methodCancelJob, s.cancelJob)
	return s
}

// Close cancels every job and waits for it.
func (s *Service) Close() {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.goroutines.Wait()
}

// GetLinkMeter returns the meter of the node's share of the link.
func (s *Service) GetLinkMeter() *LinkMeter { return &s.meter }

// NewLink returns an idle link whose round trips the meter observes.
func (s *Service) NewLink() *scheduler.Link {
	return s.options.Scheduler.NewLink(s.meter.observeRoundTrip)
}

// GetBuiltCount returns the number of packs that the node has written to the other cluster.
func (s *Service) GetBuiltCount() uint64 { return s.builtCount.Load() }

// startGoroutine runs function on a goroutine that Close waits for. It reports false after Close.
func (s *Service) startGoroutine(function func()) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.context.Err() != nil {
		return false
	}
	s.goroutines.Go(function)
	return true
}

func (s *Service) serveJob(request *transport.Request) {
	requested, err := decodeJob(request.Payload)
	if err != nil {
		request.ReplyError(err)
		return
	}
	ctx, cancel := context.WithTimeout(s.context, jobTimeout)
	s.servedJobs.Store(requested.getID(), cancel)
	isStarted := s.startGoroutine(func() {
		defer s.servedJobs.Delete(requested.getID())
		defer cancel()
		defer context.AfterFunc(request.GetContext(), cancel)()
		if built, err := s.runJob(ctx, requested); err != nil {
			request.ReplyError(err)
		} else {
			request.Reply(codec.Encode(&built))
		}
	})
	if !isStarted {
		cancel()
		request.ReplyError(transport.ErrClosed)
	}
}

func (s *Service) cancelJob(request *transport.Request) {
	var id jobID
	if _, err := id.UnmarshalMsg(request.Payload); err != nil {
		return
	}
	if cancel, found := s.servedJobs.Load(id); found {
		cancel.(context.CancelFunc)()
	}
}

// runJob builds a pack from this node's replica, and makes it durable in the other cluster.
func (s *Service) runJob(ctx context.Context, requested *job) (built result, err error) {
	ctx = scheduler.WithClass(ctx, requested.Class)
	if err := wait.AcquireSlot(ctx, s.jobSlots); err != nil {
		return result{}, err
	}
	defer func() { <-s.jobSlots }()
	if s.meter.GetState() == LinkScarce {
		return result{}, errLinkScarce
	}
	buffer := packBuffers.GetOrNew()
	defer packBuffers.Put(buffer)
	target := packwriter.NewBuilder(requested.Reservation.Number, buffer[:])
	if built.Extents, err = s.addBodies(ctx, &target, requested); err != nil || target.GetSize() == 0 {
		return built, err
	}
	var data []byte
	data, built.Pack = target.Finish()
	if built.Pack.Layout, err = s.sendFragments(ctx, requested, data); err != nil {
		return result{}, err
	}
	s.builtCount.Add(1)
	return built, nil
}

// addBodies encrypts the readable bodies of a job into target, and returns result.Extents.
func (s *Service) addBodies(ctx context.Context, target *packwriter.Builder, requested *job) ([]pack.Extent, error) {
	group := s.options.Host.GetGroup(multiraft.GroupID(requested.Shard))
	if group == nil {
		return nil, fmt.Errorf("node %s has no replica of shard %d", s.options.Transport.GetSelf(), requested.Shard)
	}
	replica, extents := group.GetStateMachine().(*shard.Shard), make([]pack.Extent, len(requested.Bodies))
	var targetMutex sync.Mutex
	steps, ctx := errgroup.WithContext(ctx)
	steps.SetLimit(maxConcurrentSteps)
	for start, end := 0, 0; start < len(extents); start = end {
		for byteCount := 0; end < len(extents) && byteCount < readStepSize; end++ {
			byteCount += int(requested.Bodies[end].Size)
		}
		locators, stepExtents := requested.Bodies[start:end], extents[start:end]
		steps.Go(func() error {
			bodies, err := replica.ReadLocatedBodies(ctx, locators)
			if err != nil {
				return err
			}
			return s.options.Scheduler.RunSlice(ctx, func() error {
				targetMutex.Lock()
				defer targetMutex.Unlock()
				for index, body := range bodies {
					if len(body) > 0 {
						stepExtents[index] = target.AddVerified(locators[index].RowKey, body, locators[index].CRC)
					}
				}
				return nil
			})
		})
	}
	return extents, steps.Wait()
}

// sendFragments writes data to the other cluster. On a scarce link it fails with errLinkScarce
// until half of data has been sent, from when the remaining fragments are about as large as the plain bodies.
func (s *Service) sendFragments(ctx context.Context, requested *job, data []byte) (pack.Layout, error) {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var sentBytes atomic.Int64
	watcher.Go(func() {
		for wait.Sleep(ctx, linkPollInterval) == nil && sentBytes.Load() < int64(len(data)/2) {
			if s.meter.GetState() == LinkScarce {
				cancel(errLinkScarce)
			}
		}
	})
	beginFragment := func(ctx context.Context, node topology.NodeID) (packstore.PieceAdmitter, func(), error) {
		path := s.getPath(node)
		admitPiece := func(ctx context.Context, byteCount int) (func(error), error) {
			defer sentBytes.Add(int64(byteCount))
			return s.admitPiece(ctx, path, byteCount)
		}
		return admitPiece, func() { <-path.turn }, wait.AcquireSlot(ctx, path.turn)
	}
	id := shard.MakePackID(requested.Shard, requested.Reservation.Number)
	layout, err := s.options.Packs.WriteRemote(ctx, id, data, &packstore.RemoteDestination{Targets: requested.Reservation.Targets, BeginFragment: beginFragment})
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return layout, err
}

// nodePath leads to one node of the other cluster.
type nodePath struct {
	node topology.NodeID
	link *scheduler.Link // Of this path alone, so that a slow node holds no other's credits.
	// turn is held while a fragment is sent. Packs that shared the path would all finish as late as the last.
	turn chan struct{}
}

func (s *Service) getPath(node topology.NodeID) *nodePath {
	path, found := s.paths.Load(node)
	if !found {
		path, _ = s.paths.LoadOrStore(node, &nodePath{node: node, link: s.NewLink(), turn: make(chan struct{}, 1)})
	}
	return path.(*nodePath)
}

func (s *Service) admitPiece(ctx context.Context, path *nodePath, byteCount int) (release func(error), err error) {
	link := s.probeLink
	if s.meter.GetState() == LinkAmple {
		link = path.link
	}
	transfer, err := s.meter.beginTransfer(ctx, link, path.node, scheduler.TrafficOtherBodies, int64(byteCount))
	if err != nil {
		return nil, err
	}
	_, onReceipt, err := transfer.AdmitPiece(ctx, byteCount) // A piece of a fragment is too small to be divided.
	return func(err error) { onReceipt(0, err) }, err
}
