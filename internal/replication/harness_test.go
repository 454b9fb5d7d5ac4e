package replication

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/time/rate"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/network/transport/transporttest"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/packstore"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/storage/disk"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/tools/rafttest"
	"github.com/epochstore/epochstore/internal/tools/require"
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
	clients       map[topology.Site]*shardrpc.Client
	requestCount  atomic.Uint64
	grantedRate   atomic.Int64 // The admission.Rate of every flow; zero is no limit.
	flushDelay    atomic.Int64 // Of each flush of an index, in nanoseconds.

	// These apply to the requests that cluster a sends to b.
	linkRate      *rate.Limiter
	linkByteCount atomic.Int64
	limitsReplies atomic.Bool   // They also apply to its replies.
	heldProbeLock chan struct{} // See startStalledDrain.

	corruptPack     atomic.Pointer[func(data []byte)] // Before the sender encodes it.
	beforePackWrite atomic.Pointer[func() error]
}

type testNode struct {
	*Service
	id       topology.NodeID
	files    *vfs.MemFS
	log      *segmentlog.Log
	packs    *packstore.Store
	disks    *disk.Set
	rows     *rowstore.Store
	linkRate *rate.Limiter // Of the requests that it sends to b.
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
		h := &harness{t: t, clients: map[topology.Site]*shardrpc.Client{}, linkRate: rate.NewLimiter(rate.Inf, packetSize)}
		configuration := &control.Configuration{Epoch: 1, ClusterVersion: release.MaxClusterVersion, ShardCount: 1, Catalog: control.NewCatalog(), Clusters: map[topology.Site]*control.Cluster{}}
		var ids []topology.NodeID
		for _, site := range topology.Clusters {
			configuration.Clusters[site] = &control.Cluster{Placement: [][]topology.NodeID{listReplicas(site)}}
			ids = append(append(ids, listReplicas(site)...), topology.NewNodeID(site, replicaCount))
		}
		h.configuration.Store(configuration)
		h.network = transporttest.NewNetwork(t, ids...)
		h.setRoundTrip(linkRoundTrip)
		for _, site := range topology.Clusters {
			for _, id := range listReplicas(site) {
				h.nodes = append(h.nodes, h.startNode(id))
			}
			h.clients[site] = shardrpc.NewClient(h.network.StartTransport(topology.NewNodeID(site, replicaCount)), h.configuration.Load)
		}
		time.Sleep(5 * time.Second) // For the elections.
		for _, site := range topology.Clusters {
			h.requireNoError(h.getWorker(site).Commit(t.Context(), new(shard.SummarizeVersions)))
		}
		test(h)
	})
}

func (h *harness) startNode(id topology.NodeID) *testNode {
	node := &testNode{id: id, files: vfs.NewMem(), linkRate: rate.NewLimiter(rate.Inf, packetSize)}
	node.setAvailableBytes(diskBytes)
	logger, nodeScheduler := slog.New(slog.DiscardHandler), admission.New()
	endpoint := h.newTransport(id, node.linkRate)
	delayedFiles := errorfs.Wrap(node.files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, "flush.sst") {
			time.Sleep(time.Duration(h.flushDelay.Load()))
		}
		return nil
	}))

	disks := disk.NewSet(disk.Options{
		FS: node.files, Node: id, DeploymentID: "test", Now: time.Now, Scheduler: nodeScheduler, Logger: logger,
		GetReserveBytes: func(uint64) (uint64, uint64) { return 1, 1 },
	})
	require.Value(disks.Open("/packs", true))
	node.disks = disks
	node.packs = packstore.New(packstore.Options{Transport: endpoint, Disks: disks, Scheduler: nodeScheduler, Logger: logger})
	replicas, members := listReplicas(id.GetSite()), packstore.Members{RepairDelay: time.Hour}
	for _, replica := range replicas {
		members.Nodes = append(members.Nodes, topology.Node{ID: replica, FailureDomain: replica.String()})
	}
	node.packs.SetMembers(members)

	raft := rafttest.Open(h.t, rafttest.Options{
		Transport: endpoint, FS: delayedFiles, Log: segmentlog.Options{SegmentSize: 4 << 20, ReserveBytes: reserveBytes},
		NewStateMachine: func(multiraft.GroupID) multiraft.StateMachine {
			return shard.New(id.GetSite()).WithPackReader(node.packs)
		},
	})
	node.log, node.rows = raft.Log, raft.Store
	server := shardrpc.NewServer(shardrpc.ServerOptions{Transport: endpoint, Host: raft.Host, Now: time.Now})
	node.Service = Start(Options{
		Transport: endpoint, ShardClient: shardrpc.NewClient(endpoint, h.configuration.Load), Server: server, Host: raft.Host,
		Scheduler: nodeScheduler, Packs: interceptedPackStore{node.packs, h}, GetConfiguration: h.configuration.Load, Logger: logger,
		IsShippingUrgent: func() bool { return false },
	})
	go nodeScheduler.RunReports(h.t.Context(), id.GetSite(), func(_ context.Context, _ topology.Site, report admission.Report) (admission.Grant, error) {
		granted := cmp.Or(admission.Rate(h.grantedRate.Load()), admission.Unlimited)
		return admission.Grant{Rates: slices.Repeat([]admission.Rate{granted}, len(report.Demands)), InitialRate: granted}, nil
	})
	raft.StartGroups(replicas)
	h.requireNoError(endpoint.Listen(id.String()))
	h.t.Cleanup(func() {
		node.Close()
		_ = endpoint.Close()
		server.Close()
		node.packs.Close()
		disks.Close()
		raft.Close()
	})
	return node
}

func (h *harness) newTransport(id topology.NodeID, nodeRate *rate.Limiter) *transport.Transport {
	options := h.network.NewOptions(id)
	dial := options.Dial
	options.Dial = func(ctx context.Context, node topology.Node) (net.Conn, error) {
		dialed, err := dial(ctx, node)
		if err == nil && id.GetSite() == clusterA && node.ID.GetSite() == clusterB {
			return linkConnection{dialed, h, nodeRate}, nil
		}
		return dialed, err
	}
	if listen := options.Listen; id.GetSite() == clusterA {
		options.Listen = func(address string) (net.Listener, error) {
			listener, err := listen(address)
			return replyListener{listener, linkConnection{nil, h, nodeRate}}, err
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
		time.Sleep(c.harness.linkRate.ReserveN(time.Now(), len(packet)).Delay())
		time.Sleep(c.nodeRate.ReserveN(time.Now(), len(packet)).Delay())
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
}

func (s interceptedPackStore) interceptWrite(write func() (pack.Layout, error)) (pack.Layout, error) {
	if intercept := s.harness.beforePackWrite.Load(); intercept != nil {
		if err := (*intercept)(); err != nil {
			return pack.Layout{}, err
		}
	}
	return write()
}

func (s interceptedPackStore) Write(ctx context.Context, id pack.ID, data []byte, redundancy pack.Redundancy) (pack.Layout, error) {
	return s.interceptWrite(func() (pack.Layout, error) { return s.Store.Write(ctx, id, data, redundancy) })
}

func (s interceptedPackStore) WriteRemote(ctx context.Context, id pack.ID, data []byte, targets packstore.Targets) (pack.Layout, error) {
	if corrupt := s.harness.corruptPack.Load(); corrupt != nil {
		(*corrupt)(data)
	}
	return s.interceptWrite(func() (pack.Layout, error) { return s.Store.WriteRemote(ctx, id, data, targets) })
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

func (h *harness) getService(site topology.Site) *Service {
	leader, _ := h.findLeader(site)
	return leader.Service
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
