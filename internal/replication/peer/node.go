// Package peer holds the protocol between the two leaders of a shard, one in each cluster, and the session that carries it.
package peer

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/maintenance"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/packstore"
	"github.com/epochstore/epochstore/internal/pack/packwriter"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/topology"
)

// Options configures the replication of one node.
type Options struct {
	Transport        *transport.Transport
	ShardClient      *shardrpc.Client
	Server           *shardrpc.Server
	Host             *multiraft.Host
	Scheduler        *admission.Scheduler
	Packs            PackStore
	GetConfiguration func() *control.Configuration
	IsShippingUrgent func() bool // Whether requests wait for replication.
	Logger           *slog.Logger
}

// PackStore is the part of packstore.Store that replication uses.
type PackStore interface {
	packwriter.Store
	SelectTargets(size int64) (packstore.Targets, error)
	WriteRemote(ctx context.Context, id pack.ID, data []byte, targets packstore.Targets) (pack.Layout, error)
	ValidateLayout(layout *pack.Layout) error
}

// Node is what the sessions of one node share.
type Node struct {
	Options  Options
	Cluster  topology.Site
	Counters Counters
	Context  context.Context // Close cancels it.

	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	mutex      sync.RWMutex // Orders StartGoroutine and Close.
}

// Counters holds the counts of a Node since it started.
type Counters struct {
	OffersSent, OffersReceived, OffersSuperseded, BodyBytesSent, Pulls, ShippingFailures atomic.Uint64
	DirectPacks, RelayedPacks                                                            atomic.Uint64
}

// NewNode returns a Node that the caller must close.
func NewNode(options Options) *Node {
	ctx, cancel := context.WithCancel(context.Background())
	return &Node{Options: options, Cluster: options.Transport.GetSelf().GetSite(), Context: ctx, cancel: cancel}
}

// Close cancels Context and waits for the goroutines of StartGoroutine.
func (n *Node) Close() {
	n.mutex.Lock()
	n.cancel()
	n.mutex.Unlock()
	n.goroutines.Wait()
}

// StartGoroutine runs function on a goroutine that Close waits for. It reports false after Close.
func (n *Node) StartGoroutine(function func()) bool {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	if n.Context.Err() != nil {
		return false
	}
	n.goroutines.Go(function)
	return true
}

// HasUnits reports whether every node runs release.VersionKeyUnits.
func (n *Node) HasUnits() bool {
	return n.Options.GetConfiguration().ClusterVersion >= release.VersionKeyUnits
}

// GetIdentity takes the own incarnation from the Raft group, which follows the configuration with a delay.
func (n *Node) GetIdentity(leader *maintenance.Leader) Header {
	clusters := n.Options.GetConfiguration().Clusters
	return Header{
		SenderIncarnation:   max(clusters[n.Cluster].Incarnation, leader.Group.GetStatus().GetIncarnation()),
		ReceiverIncarnation: clusters[n.Cluster.GetPeer()].GetShardIncarnation(leader.ID),
	}
}
