package replication

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/disk"
	"github.com/epochstore/epochstore/internal/pack/packstore"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/testutil/transporttest"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	clusterA, clusterB = topology.ClusterA, topology.ClusterB

	replicaCount  = 3
	linkRoundTrip = 40 * time.Millisecond
	packetSize    = 16 << 10
	waitTimeout   = 3 * time.Minute
	// The disks are full when less than reserveBytes is available.
	diskBytes, reserveBytes = 64 << 30, 256 << 20
)

// harness replicates one shard between two clusters of real nodes, in virtual time. The test sets the epoch.
type harness struct {
	t             *testing.T
	network       *transporttest.Network
	configuration atomic.Pointer[control.Configuration]
	nodes         []*testNode
	clients       map[topology.Site]*shardrpc.Router
	requestCount  atomic.Uint64
	uploadsBlobs  bool                   // Even a small body is a blob, as that of a multipart upload is.
	writeVersion  release.ClusterVersion // The default of shard.Write.ClusterVersion.

	// These apply to the requests that cluster a sends to b.
	linkRate      *rate.Limiter
	nodeLinkRates map[topology.NodeID]*rate.Limiter // By sender.
	linkByteCount atomic.Int64
	limitsReplies atomic.Bool // They also apply to the replies that a sends to b.

	beforePackWrite atomic.Pointer[func() error]
	// beforeRemoteWrite receives the builder and the bytes of each pack for the other cluster.
	beforeRemoteWrite atomic.Pointer[func(builder topology.NodeID, data []byte) error]
}

type testNode struct {
	*Service
	host  *multiraft.Host
	id    topology.NodeID
	files *vfs.MemFS
	log   *segmentlog.Log
	rows  *rowstore.Store
	packs *packstore.Store
}

func listReplicas(site topology.Site) (ids []topology.NodeID) {
	for index := range replicaCount {
		ids = append(ids, topology.NewNodeID(site, index))
	}
	return ids
}

func runHarness(t *testing.T, test func(*harness)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := &harness{t: t, clients: map[topology.Site]*shardrpc.Router{}, linkRate: rate.NewLimiter(rate.Inf, packetSize), nodeLinkRates: map[topology.NodeID]*rate.Limiter{}}
		configuration := &control.Configuration{Epoch: 1, ClusterVersion: release.MaxClusterVersion, ShardCount: 1, Catalog: control.NewCatalog(), Clusters: map[topology.Site]*control.Cluster{}}
		var ids []topology.NodeID
		for _, site := range topology.Clusters {
			configuration.Clusters[site] = &control.Cluster{Placement: [][]topology.NodeID{listReplicas(site)}}
			for _, id := range listReplicas(site) {
				configuration.Nodes = append(configuration.Nodes, topology.Node{ID: id})
				h.nodeLinkRates[id] = rate.NewLimiter(rate.Inf, packetSize)
			}
			ids = append(append(ids, listReplicas(site)...), topology.NewNodeID(site, replicaCount))
		}
		h.configuration.Store(configuration)
		h.network = transporttest.NewNetwork(t, ids...)
		h.setRoundTrip(linkRoundTrip)
		for _, site := range topology.Clusters {
			for _, id := range listReplicas(site) {
				h.nodes = append(h.nodes, h.startNode(id))
			}
			h.clients[site] = shardrpc.NewRouter(h.network.StartTransport(topology.NewNodeID(site, replicaCount)), h.configuration.Load)
		}
		time.Sleep(5 * time.Second) // For the elections.
		test(h)
	})
}

func (h *harness) startNode(id topology.NodeID) *testNode {
	node := &testNode{id: id, files: vfs.NewMem()}
	node.setAvailableBytes(diskBytes)
	logger, nodeScheduler, onFatal := slog.New(slog.DiscardHandler), scheduler.New(), func(err error) { h.t.Errorf("node %s: %v", id, err) }
	endpoint := h.newTransport(id)
	node.log = require.Value(segmentlog.Open(segmentlog.Options{FS: node.files, Directory: "log", OnFatal: onFatal, SegmentSize: 4 << 20, ReserveBytes: reserveBytes}))
	rows := require.Value(rowstore.Open(rowstore.Options{FS: node.files, Directory: "index", Log: node.log, Logger: logger, OnFatal: onFatal, MemoryBytes: 4 << 20}))

	disks := disk.NewSet(disk.Options{
		FS: node.files, Node: id, DeploymentID: "test", Now: time.Now, Scheduler: nodeScheduler, Logger: logger,
		GetReserveBytes: func(uint64) (uint64, uint64) { return 1, 1 },
	})
	require.Value(disks.Open("/packs", true))
	node.packs = packstore.New(packstore.Options{Transport: endpoint, Disks: disks, Scheduler: nodeScheduler, Logger: logger})
	replicas, members := listReplicas(id.GetSite()), packstore.Members{RepairDelay: time.Hour}
	for _, replica := range replicas {
		members.Nodes = append(members.Nodes, topology.Node{ID: replica, FailureDomain: replica.String()})
	}
	node.packs.SetMembers(members)

	host := require.Value(multiraft.Open(multiraft.Options{
		Node: id, Log: node.log, Store: rows, Transport: endpoint, OnFatal: onFatal, Logger: logger,
		NewStateMachine: func(multiraft.GroupID) multiraft.StateMachine {
			return shard.New(id.GetSite()).WithPackReader(node.packs)
		},
	}))
	server := shardrpc.NewServer(shardrpc.ServerOptions{Transport: endpoint, Host: host, Scheduler: nodeScheduler, Now: time.Now})
	node.Service = Start(Options{
		ReadDeploymentTime: time.Now,
		Transport:          endpoint, Router: shardrpc.NewRouter(endpoint, h.configuration.Load), Server: server, Host: host,
		Scheduler: nodeScheduler, Packs: interceptedPackStore{node.packs, h, id}, GetConfiguration: h.configuration.Load, Logger: logger,
		IsShippingUrgent: func() bool { return false },
	})
	host.SetGroups([]multiraft.Assignment{{Replicas: replicas, InitialReplicas: replicas}})
	host.ConfirmWatermarks(nil)
	node.host, node.rows = host, rows
	h.requireNoError(endpoint.Listen(id.String()))
	h.t.Cleanup(func() {
		node.Close()
		_ = endpoint.Close()
		server.Close()
		node.packs.Close()
		disks.Close()
		host.Close()
		_, _ = rows.Close(), node.log.Close()
	})
	return node
}

func (h *harness) newTransport(id topology.NodeID) *transport.Transport {
	options := h.network.NewOptions(id)
	dial := options.Dial
	options.Dial = func(ctx context.Context, node topology.Node) (net.Conn, error) {
		dialed, err := dial(ctx, node)
		if err == nil && id.GetSite() == clusterA && node.ID.GetSite() == clusterB {
			return linkConnection{dialed, h, h.nodeLinkRates[id]}, nil
		}
		return dialed, err
	}
	if listen := options.Listen; id.GetSite() == clusterA {
		options.Listen = func(address string) (net.Listener, error) {
			listener, err := listen(address)
			return replyListener{listener, h}, err
		}
	}
	return require.Value(transport.New(options))
}

// linkConnection counts its writes and limits their rate.
type linkConnection struct {
	net.Conn
	harness  *harness
	nodeRate *rate.Limiter
}

func (c linkConnection) Write(data []byte) (int, error) {
	for packet := range slices.Chunk(data, packetSize) {
		time.Sleep(c.nodeRate.ReserveN(time.Now(), len(packet)).Delay())
		time.Sleep(c.harness.linkRate.ReserveN(time.Now(), len(packet)).Delay())
		if _, err := c.Conn.Write(packet); err != nil {
			return 0, err
		}
		c.harness.linkByteCount.Add(int64(len(packet)))
	}
	return len(data), nil
}

type interceptedPackStore struct {
	*packstore.Store
	harness *harness
	node    topology.NodeID
}

func (s interceptedPackStore) WriteRemote(ctx context.Context, id pack.ID, data []byte, destination *packstore.RemoteDestination) (pack.Layout, error) {
	if intercept := s.harness.beforeRemoteWrite.Load(); intercept != nil {
		if err := (*intercept)(s.node, data); err != nil {
			return pack.Layout{}, err
		}
	}
	return s.Store.WriteRemote(ctx, id, data, destination)
}

func (s interceptedPackStore) Write(ctx context.Context, id pack.ID, data []byte, strength pack.Strength) (pack.Layout, error) {
	if intercept := s.harness.beforePackWrite.Load(); intercept != nil {
		if err := (*intercept)(); err != nil {
			return pack.Layout{}, err
		}
	}
	return s.Store.Write(ctx, id, data, strength)
}

func (n *testNode) setAvailableBytes(byteCount uint64) {
	n.files.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: byteCount, TotalBytes: diskBytes, UsedBytes: diskBytes - byteCount})
}

// setDisksFull makes site refuse or accept bodies.
func (h *harness) setDisksFull(site topology.Site, areFull bool) {
	for _, node := range h.nodes {
		if node.id.GetSite() == site {
			node.setAvailableBytes(map[bool]uint64{false: diskBytes, true: reserveBytes / 4}[areFull])
		}
	}
	time.Sleep(2 * time.Second)
}

func (h *harness) setRoundTrip(roundTrip time.Duration) {
	for _, from := range listReplicas(clusterA) {
		for _, to := range listReplicas(clusterB) {
			h.network.SetDelay(from, to, roundTrip/2)
			h.network.SetDelay(to, from, roundTrip/2)
		}
	}
}

func (h *harness) cutLink() { h.network.Partition(listReplicas(clusterA), listReplicas(clusterB)) }

// resetLink loses the messages that are in flight between the clusters.
func (h *harness) resetLink() {
	for _, first := range listReplicas(clusterA) {
		for _, second := range listReplicas(clusterB) {
			h.network.Reset(first, second)
		}
	}
}

func (h *harness) failOver() {
	next := *h.configuration.Load()
	next.Epoch++
	h.configuration.Store(&next)
}

// findLeader returns the node of site that leads the highest term, with its worker.
func (h *harness) findLeader(site topology.Site) (leader *testNode, current *worker) {
	h.waitUntil("the shard has a leader", func() bool {
		for _, node := range h.nodes {
			if w := node.runner.GetWorker(0); w != nil && node.id.GetSite() == site && (current == nil || w.Term > current.Term) {
				leader, current = node, w
			}
		}
		return current != nil
	})
	return leader, current
}

func (h *harness) getWorker(site topology.Site) *worker {
	_, current := h.findLeader(site)
	return current
}

// replaceLeader isolates the leader of site until the network heals, and waits for its successor.
func (h *harness) replaceLeader(site topology.Site) {
	leader, deposed := h.findLeader(site)
	for _, other := range h.network.Nodes {
		h.network.Partition([]topology.NodeID{leader.id}, []topology.NodeID{other.ID})
	}
	h.network.ResetHost(leader.id)
	h.waitUntil("another node leads", func() bool { return h.getWorker(site).Term > deposed.Term })
}

func (h *harness) waitUntil(description string, condition func() bool) {
	h.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			h.t.Fatalf("timeout after %v while waiting until %s", waitTimeout, description)
		}
	}
}

func (h *harness) requireNoError(err error) {
	h.t.Helper()
	if err != nil {
		h.t.Fatal(err)
	}
}
