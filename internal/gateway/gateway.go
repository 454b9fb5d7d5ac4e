// Package gateway is the object API of one node, free of any wire protocol. It
// routes each operation to the leader of its shard, streams large bodies as
// chunks, checks the lease around writes and bounds the memory of requests.
// Authentication and authorization are the caller's job.
package gateway

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack/packstore"
	"github.com/epochstore/epochstore/internal/scheduler/stage"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/topology"
)

// Control is the part of *controlrpc.Client that a Gateway uses.
type Control interface {
	GetConfiguration() *control.Configuration
	Refresh(ctx context.Context) (*control.Configuration, error)
	AdmitUpload(ctx context.Context) (release func())
	AcquireWrite(ctx context.Context) (object.Epoch, error)
	ConfirmWrite(ctx context.Context, epoch object.Epoch) error
	ReleaseWrite()
	CorrectWriteTime(ctx context.Context, local time.Time) time.Time
	ReadMajorityTime(ctx context.Context) (controlrpc.MajorityTime, error)
	BeginRead(ctx context.Context) (controlrpc.RoleStatus, error)
	ConfirmRead(begun controlrpc.RoleStatus) controlrpc.RoleStatus
	BeginBucketDeletion(ctx context.Context, bucket *control.Bucket) (*control.Bucket, error)
	FinishBucketDeletion(ctx context.Context, deleting *control.Bucket, unfenced topology.Site, latestDate int64) error
	FinishRepeatedDeletion(ctx context.Context, deleting *control.Bucket, unfenced topology.Site, latestDate int64) error
	RecordDeletionFence(ctx context.Context, cluster topology.Site, revision uint64) error
	AbortBucketDeletion(ctx context.Context, deleting *control.Bucket) error
}

// Options configures a Gateway.
type Options struct {
	Node    topology.NodeID
	Control Control
	Router  *shardrpc.Router
	Packs   *packstore.Store
	Server  *shardrpc.Server  // Supplies bodies from this node's replicas; nil if it has none.
	Now     func() time.Time  // The wall clock, for Last-Modified.
	Stages  *stage.Histograms // May be nil.
	// Transport, unless nil, connects the gateways of a cluster for admission control.
	Transport *transport.Transport
	// ShouldDelayPack, unless nil, reports whether a pack must wait for space that is being freed. lacksSpace says that the disks have refused it.
	ShouldDelayPack func(lacksSpace bool) bool
}

// Statistics holds the counters of a Gateway.
type Statistics struct {
	PendingRequests int64  // Requests that await a shard.
	Overloads       uint64 // Requests refused by this node's admission control.
	UnknownOutcomes uint64 // Writes that ended with ErrOutcomeUnknown.
	Retries         uint64 // Attempts that did not reach a working leader.
}

// Gateway serves object operations. It is safe for concurrent use.
type Gateway struct {
	node        topology.NodeID
	site        topology.Site
	control     Control
	router      *shardrpc.Router
	packs       *packstore.Store
	server      *shardrpc.Server
	now         func() time.Time
	shardCount  int
	packTargets []packTarget // By shard.
	sequencers  []sequencer  // By shard.
	admission   *admission
	purges      *semaphore.Weighted
	changeWaits *semaphore.Weighted
	importKey   KeyImporter

	shouldDelayPack func(lacksSpace bool) bool

	deletionFences  singleflight.Group
	fencedRevisions [topology.Witness + 1]atomic.Uint64 // By cluster: a catalog revision that all its shards have logged.

	stages              *stage.Histograms
	unknownOutcomeCount atomic.Uint64
}

// New returns a Gateway with a new session.
func New(options Options) *Gateway {
	g := &Gateway{
		node:        options.Node,
		site:        options.Node.GetSite(),
		control:     options.Control,
		router:      options.Router,
		packs:       options.Packs,
		server:      options.Server,
		now:         options.Now,
		shardCount:  options.Control.GetConfiguration().ShardCount,
		admission:   newAdmission(newRequestQueue(newUserTracker(options.Transport, options.Control), options.Now)),
		changeWaits: semaphore.NewWeighted(maxWaitedShards),
		purges:      semaphore.NewWeighted(maxConcurrentPurges),
		stages:      options.Stages,
	}
	if g.shouldDelayPack = options.ShouldDelayPack; g.shouldDelayPack == nil {
		g.shouldDelayPack = func(bool) bool { return false }
	}
	g.packTargets = g.newPackTargets()
	g.sequencers = make([]sequencer, g.shardCount)
	session := shard.RequestID{Node: options.Node, Session: rand.Uint64()}
	for index := range g.sequencers {
		g.sequencers[index].next = session
	}
	return g
}

// GetStatistics returns the current counters.
func (g *Gateway) GetStatistics() Statistics {
	return Statistics{
		PendingRequests: g.admission.requests.pendingCount.Load(),
		Overloads:       g.admission.refusalCount.Load(),
		UnknownOutcomes: g.unknownOutcomeCount.Load(),
		Retries:         g.router.GetRetryCount(),
	}
}

func (g *Gateway) findAddress(cluster topology.Site, key object.Key) shardrpc.Address {
	return shardrpc.Address{Cluster: cluster, Shard: topology.FindShard(key, g.shardCount)}
}
