// Package replication ships each shard's changes to the same shard of the other
// cluster, and merges what that shard ships. Both directions always run,
// whatever the roles, so a drain after a failover is ordinary replication.
//
// The leader of a shard runs a worker with two pipelines. The offer pipeline goes
// through the dirty list in order and settles every object that needs no large
// body. It defers the others to the content pipeline. During a drain, the primary's
// worker also pulls the objects that users ask for.
//
// Whichever of a key's records is due, the sender offers its unit: every version, delete
// marker and key edit above the shipped version, and any unshipped purge of the key.
package replication

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/maintenance"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/packstore"
	"github.com/epochstore/epochstore/internal/pack/packwriter"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/replication/builder"
	"github.com/epochstore/epochstore/internal/replication/linkshare"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/topology"
)

// PackStore is the part of packstore.Store that writes packs in both clusters.
type PackStore interface {
	packwriter.Store
	builder.Store
	ListTargets() (packstore.Targets, error)
	ValidateLayout(*pack.Layout) error
}

// Options configures a Service.
type Options struct {
	Transport        *transport.Transport
	Router           *shardrpc.Router
	Server           *shardrpc.Server
	Host             *multiraft.Host
	Scheduler        *scheduler.Scheduler
	Packs            PackStore
	GetConfiguration func() *control.Configuration
	IsShippingUrgent func() bool // Whether requests wait for replication.
	// ReadDeploymentTime reads the clock that dates the epochs.
	ReadDeploymentTime func() time.Time
	// AdmitContent, unless nil, reports whether the pack disks can take missingBytes of a content of which they store stagedBytes.
	AdmitContent func(missingBytes, stagedBytes uint64) bool
	Logger       *slog.Logger
}

// Service is the replication of one node.
type Service struct {
	options    Options
	cluster    topology.Site
	link       *scheduler.Link
	builder    *builder.Service
	linkShare  *linkshare.Service
	drainFloor *rate.Limiter // Received offers that are merged however busy the node is.
	// urgentCorrections limits the batches that admitCorrections makes urgent.
	urgentCorrections *rate.Limiter
	retrySlots        chan struct{} // One element per deferred entry that awaits a retry.
	peers             *peerMonitor
	counters          counters

	context    context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	mutex      sync.RWMutex // Orders startGoroutine and Close.
	runner     *maintenance.Runner[*worker]
}

// Start registers the handlers and runs a worker for each shard that the node leads.
func Start(options Options) *Service {
	s := &Service{
		options:           options,
		cluster:           options.Transport.GetSelf().GetSite(),
		drainFloor:        rate.NewLimiter(control.DefaultMinDrainRate, control.DefaultMinDrainRate),
		urgentCorrections: newUrgentCorrectionLimiter(),
		peers:             newPeerMonitor(),
		retrySlots:        make(chan struct{}, maxRetryingEntries),
	}
	s.builder = builder.Start(builder.Options{
		Transport: options.Transport, Host: options.Host, Scheduler: options.Scheduler, Packs: options.Packs, GetConfiguration: options.GetConfiguration,
	})
	s.link = s.builder.NewLink()
	s.linkShare = linkshare.Start(linkshare.Options{
		Transport: options.Transport, Router: options.Router, Link: s.link, Meter: s.builder.GetLinkMeter(),
		ShardCount: options.GetConfiguration().ShardCount, ListHelpers: s.listLinkHelpers,
	})
	s.context, s.cancel = context.WithCancel(context.Background())
	// A worker serves one term, one control group and one incarnation of the peer, so none of its memory can be outdated.
	s.runner = maintenance.StartRunner(maintenance.RunnerOptions[*worker]{
		Host:       options.Host,
		Logger:     options.Logger,
		NewWorker:  s.newWorker,
		IsOutdated: func(w *worker) bool { return w.identity != s.getIdentity(w.Leader) },
	})
	s.registerHandler(methodOffer, (*worker).receiveOffers)
	s.registerHandler(methodFindChunks, (*worker).findChunks)
	s.registerHandler(methodStageChunk, (*worker).stageChunk)
	s.registerHandler(methodGetFilter, (*worker).serveFilter)
	s.registerHandler(methodMergePurges, (*worker).mergePurgeHistory)
	s.registerHandler(methodMergeDateBound, (*worker).mergeDateBound)
	s.registerHandler(methodAdoptUpload, (*worker).adoptUpload)
	s.registerHandler(methodReservePack, (*worker).serveReservation)
	s.registerHandler(methodPackCommand, (*worker).servePackCommand)
	s.registerHandler(methodPull, (*worker).servePull)
	options.Server.Handle(methodRequestToken, s.serveTokenRequest)
	options.Transport.Handle(methodProbe, s.serveProbe)
	options.Server.SetPullerLookup(s.findPuller)
	options.Server.SetShippingRequester(s.requestShipping)
	options.Server.SetSettlementLookup(s.findSettledEpoch)
	s.goroutines.Go(s.runPeerMonitor)
	return s
}

// listLinkHelpers returns the other nodes of a standby. On a primary, forwarded bodies would compete with users' requests.
func (s *Service) listLinkHelpers() []topology.NodeID {
	configuration := s.options.GetConfiguration()
	if configuration.GetPrimary() == s.cluster || configuration.ClusterVersion < release.VersionSettledKeys {
		return nil
	}
	return slices.DeleteFunc(configuration.ListNodeIDs(s.cluster), func(node topology.NodeID) bool { return node == s.options.Transport.GetSelf() })
}

// startGoroutine runs function on a goroutine that Close waits for. It reports false after Close.
func (s *Service) startGoroutine(function func()) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.context.Err() != nil {
		return false
	}
	s.goroutines.Go(function)
	return true
}

// Close stops every worker and waits for it.
func (s *Service) Close() {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.runner.Close()
	s.builder.Close()
	s.linkShare.Close()
	s.goroutines.Wait()
}

// NotifyLeadershipChange makes the workers follow the node's leaderships. It does not block.
func (s *Service) NotifyLeadershipChange() { s.runner.NotifyLeadershipChange() }

// Repair ships the current record of key, even if the peer would take it for a
// collected tombstone. The node must lead the key's shard.
func (s *Service) Repair(ctx context.Context, id topology.ShardID, key object.Key) error {
	w := s.runner.GetWorker(id)
	if w == nil {
		return multiraft.ErrNotLeader
	}
	_, _, err := w.shipObject(ctx, &shipment{key: key, restoresMissing: true})
	return err
}

// getIdentity takes the own incarnation from the Raft group, which follows the configuration with a delay.
func (s *Service) getIdentity(leader *maintenance.Leader) header {
	configuration := s.options.GetConfiguration()
	clusters := configuration.Clusters
	return header{
		Generation:          configuration.GetGeneration(),
		SenderIncarnation:   max(clusters[s.cluster].Incarnation, clusters[s.cluster].ForcedIncarnation, leader.Group.GetStatus().GetIncarnation()),
		ReceiverIncarnation: clusters[s.cluster.GetPeer()].GetShardIncarnation(leader.ID),
	}
}

// Statistics holds the counters of a Service since it started.
type Statistics struct {
	OffersSent       uint64
	OffersReceived   uint64
	OffersSuperseded uint64 // Received, and settled without a log write.
	BodyBytesSent    uint64
	BuiltPacks       uint64 // Written to the disks of the other cluster.
	Pulls            uint64 // Objects requested from the other cluster ahead of its drain.
	ShippingFailures uint64 // Failed attempts to ship a deferred object.
	// RetryingObjects is the number of objects whose last attempt failed. They stay in the backlog.
	RetryingObjects int
}

type counters struct {
	offersSent, offersReceived, offersSuperseded, bodyBytesSent, pulls, shippingFailures atomic.Uint64

	queuedRetries atomic.Int64 // The sum of the workers' retryOverflow.length.
}

// GetStatistics returns the current counters.
func (s *Service) GetStatistics() Statistics {
	return Statistics{
		OffersSent:       s.counters.offersSent.Load(),
		OffersReceived:   s.counters.offersReceived.Load(),
		OffersSuperseded: s.counters.offersSuperseded.Load(),
		BodyBytesSent:    s.counters.bodyBytesSent.Load(),
		BuiltPacks:       s.builder.GetBuiltCount(),
		Pulls:            s.counters.pulls.Load(),
		ShippingFailures: s.counters.shippingFailures.Load(),
		RetryingObjects:  len(s.retrySlots) + int(s.counters.queuedRetries.Load()),
	}
}
