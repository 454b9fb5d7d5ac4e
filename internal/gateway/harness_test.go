package gateway

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/scheduler/fairshare"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/testutil/transporttest"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	testShardCount = 6
	testBucketName = "photos"
)

var gatewayNode, peerGatewayNode = topology.NewNodeID(topology.ClusterA, 3), topology.NewNodeID(topology.ClusterB, 3)

// harness runs a Gateway against real shards on three nodes per cluster, with a
// scripted control client and no replication.
type harness struct {
	*Gateway
	t                   *testing.T
	ctx                 context.Context //nolint:containedctx // It is the test's.
	network             *transporttest.Network
	control             *scriptedControl
	bucket              Bucket
	disks               []*vfs.MemFS
	arePackDisksFailing atomic.Bool
	writeDelay          atomic.Int64 // Nanoseconds for each write to a disk, which is at most 256 KiB.
	nodes               map[topology.NodeID]testNode
}

type testNode struct {
	transport *transport.Transport
	host      *multiraft.Host
	server    *shardrpc.Server
}

func runHarness(t *testing.T, test func(*harness)) {
	synctest.Test(t, func(t *testing.T) {
		configuration := &control.Configuration{
			Epoch: 1, CatalogRevision: 1, ShardCount: testShardCount,
			Clusters: map[topology.Site]*control.Cluster{},
			Catalog:  control.NewCatalog(control.Bucket{ID: 1, Name: testBucketName}),
		}
		var nodes []topology.NodeID
		for _, site := range topology.Clusters {
			cluster := new(control.Cluster)
			for index := range testShardCount {
				cluster.Placement = append(cluster.Placement, []topology.NodeID{
					topology.NewNodeID(site, index%3), topology.NewNodeID(site, (index+1)%3), topology.NewNodeID(site, (index+2)%3),
				})
			}
			configuration.Clusters[site], nodes = cluster, append(nodes, cluster.Placement[0]...)
		}
		h := &harness{t: t, ctx: t.Context(), nodes: map[topology.NodeID]testNode{}, network: transporttest.NewNetwork(t, append(nodes, gatewayNode, peerGatewayNode)...)}
		h.control = &scriptedControl{latest: configuration, known: configuration}
		for _, node := range nodes {
			h.startNode(node, configuration.Clusters[node.GetSite()].Placement)
		}
		endpoint := h.network.StartTransport(gatewayNode)
		router := shardrpc.NewRouter(endpoint, h.control.GetConfiguration)
		h.Gateway = New(Options{Node: gatewayNode, Control: h.control, Router: router, Packs: h.startPackStore(endpoint, nil), Now: time.Now})
		h.bucket = require.Value(h.ResolveBucket(h.ctx, testBucketName))
		time.Sleep(5 * time.Second) // For the elections.
		test(h)
		time.Sleep(time.Second) // For abandoned chunk reads.
		a := h.admission
		budgets := []*fairshare.Semaphore{a.requests.slots, a.smallUploads, a.largeUploads, a.streams, a.readAhead, a.downloads, a.inlineFetches, a.pipelines}
		isHeld := func(budget *fairshare.Semaphore) bool { return budget.GetDemand() != 0 }
		if pendingCount := h.GetStatistics().PendingRequests; pendingCount != 0 || slices.ContainsFunc(budgets, isHeld) || a.uploads.GetByteCount() != 0 || h.control.heldCount.Load() != 0 {
			t.Errorf("the test leaked memory, one of %d requests or one of %d leases", pendingCount, h.control.heldCount.Load())
		}
	})
}

func (h *harness) startNode(node topology.NodeID, placement [][]topology.NodeID) {
	files, logger, onFatal := vfs.NewMem(), slog.New(slog.DiscardHandler), func(err error) { h.t.Errorf("node %s: %v", node, err) }
	h.disks = append(h.disks, files)
	endpoint := require.Value(transport.New(h.network.NewOptions(node)))
	device := make(chan struct{}, 1) // The log and the packs share it.
	slowFiles := errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt || operation.Kind == errorfs.OpFileWrite {
			device <- struct{}{}
			time.Sleep(time.Duration(h.writeDelay.Load()))
			<-device
		}
		return nil
	}))
	log := require.Value(segmentlog.Open(segmentlog.Options{FS: slowFiles, Directory: "log", OnFatal: onFatal, SegmentSize: 8 << 20}))
	store := require.Value(rowstore.Open(rowstore.Options{FS: files, Directory: "index", Log: log, Logger: logger, OnFatal: onFatal, MemoryBytes: 4 << 20}))
	host := require.Value(multiraft.Open(multiraft.Options{
		Node: node, Log: log, Store: store, Transport: endpoint, OnFatal: onFatal, Logger: logger,
		NewStateMachine: func(multiraft.GroupID) multiraft.StateMachine { return shard.New(node.GetSite()) },
	}))
	server := shardrpc.NewServer(shardrpc.ServerOptions{Transport: endpoint, Host: host, Scheduler: scheduler.New(), Now: time.Now})
	h.startPackStore(endpoint, slowFiles)
	h.nodes[node] = testNode{transport: endpoint, host: host, server: server}
	var assignments []multiraft.Assignment
	for id, replicas := range placement {
		assignments = append(assignments, multiraft.Assignment{ID: multiraft.GroupID(id), Replicas: replicas, InitialReplicas: replicas})
	}
	host.SetGroups(assignments)
	host.ConfirmWatermarks(nil)
	h.requireError(endpoint.Listen(node.String()), nil)
	h.t.Cleanup(func() {
		_ = endpoint.Close()
		host.Close()
		server.Close()
		_, _ = store.Close(), log.Close()
	})
}

// scriptedControl is a control client whose state a test sets.
type scriptedControl struct {
	deletionDate atomic.Int64 // The latestDate of the last FinishBucketDeletion.

	mutex               sync.Mutex
	latest, known       *control.Configuration // In the control group and on the node.
	afterDeletionBegins func()                 // Runs within BeginBucketDeletion.

	isFenced       atomic.Bool
	expiresInWrite atomic.Bool // The lease ends between AcquireWrite and ConfirmWrite.
	heldCount      atomic.Int32
}

// update changes the control group's configuration. The node sees it after Refresh.
func (c *scriptedControl) update(change func(*control.Configuration)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.latest = new(*c.latest)
	change(c.latest)
}

func (c *scriptedControl) setBucket(bucket *control.Bucket) {
	c.update(func(next *control.Configuration) {
		next.Catalog = control.NewCatalog()
		if next.CatalogRevision++; bucket != nil {
			bucket.DeletionRevision = next.CatalogRevision
			next.Catalog = control.NewCatalog(*bucket)
		}
	})
}

func (c *scriptedControl) GetConfiguration() *control.Configuration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.known
}

func (c *scriptedControl) Refresh(context.Context) (*control.Configuration, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.known = c.latest
	return c.known, nil
}

func (c *scriptedControl) AdmitUpload(context.Context) func() { return func() {} }

func (c *scriptedControl) AcquireWrite(context.Context) (object.Epoch, error) {
	if c.isFenced.Load() {
		return 0, control.ErrNotPrimary
	}
	c.heldCount.Add(1)
	return c.GetConfiguration().Epoch, nil
}

func (c *scriptedControl) ConfirmWrite(context.Context, object.Epoch) error {
	if c.expiresInWrite.Load() {
		return control.ErrOutcomeUnknown
	}
	return nil
}

func (c *scriptedControl) ReleaseWrite() { c.heldCount.Add(-1) }

func (*scriptedControl) ReadMajorityTime(context.Context) (controlrpc.MajorityTime, error) {
	return controlrpc.MajorityTime{Earliest: time.Now()}, nil
}

func (*scriptedControl) CorrectWriteTime(_ context.Context, local time.Time) time.Time { return local }

func (c *scriptedControl) BeginRead(context.Context) (controlrpc.RoleStatus, error) {
	return controlrpc.RoleStatus{Cluster: c.GetConfiguration().GetPrimary()}, nil
}

func (*scriptedControl) ConfirmRead(begun controlrpc.RoleStatus) controlrpc.RoleStatus { return begun }

func (c *scriptedControl) BeginBucketDeletion(_ context.Context, bucket *control.Bucket) (*control.Bucket, error) {
	deleting := &control.Bucket{ID: bucket.ID, Name: bucket.Name, Deleting: true}
	if c.setBucket(deleting); c.afterDeletionBegins != nil {
		c.afterDeletionBegins()
	}
	return deleting, nil
}

func (c *scriptedControl) FinishBucketDeletion(_ context.Context, deleting *control.Bucket, unfenced topology.Site, latestDate int64) error {
	c.deletionDate.Store(latestDate)
	if c.setBucket(nil); unfenced != 0 {
		c.latest.Clusters[unfenced].UnfencedDeletions = control.DeletionRange{First: deleting.DeletionRevision, Last: deleting.DeletionRevision}
	}
	return nil
}

func (c *scriptedControl) FinishRepeatedDeletion(ctx context.Context, deleting *control.Bucket, unfenced topology.Site, latestDate int64) error {
	return c.FinishBucketDeletion(ctx, deleting, unfenced, latestDate)
}

func (c *scriptedControl) RecordDeletionFence(context.Context, topology.Site, uint64) error {
	return control.ErrUnavailable
}

func (c *scriptedControl) AbortBucketDeletion(_ context.Context, deleting *control.Bucket) error {
	c.setBucket(&control.Bucket{ID: deleting.ID, Name: deleting.Name})
	return nil
}

// testBody is a BodyReader whose Finish runs a hook.
type testBody struct {
	io.Reader
	data     []byte
	onFinish func() error
}

func (b *testBody) Finish() (digests Digests, err error) {
	if b.onFinish != nil {
		err = b.onFinish()
	}
	return Digests{MD5: md5.Sum(b.data)}, err
}

func newBody(data []byte, onFinish func() error) Body {
	return Body{Size: int64(len(data)), Reader: &testBody{Reader: bytes.NewReader(data), data: data, onFinish: onFinish}}
}

func makeData(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return data
}

func (h *harness) putData(name string, data []byte, condition Condition) (WriteResult, error) {
	return h.PutObject(h.ctx, h.bucket, name, newBody(data, nil), Metadata{}, condition)
}

func (h *harness) requireRange(name string, data []byte, offset, length int) {
	h.t.Helper()
	reader := require.Value(require.Value(h.GetObject(h.ctx, h.bucket, name)).OpenRange(h.ctx, int64(offset), int64(length)))
	defer reader.Close()
	var actual bytes.Buffer
	require.Value(io.CopyN(&actual, reader, int64(length/3))) // Covers both Read and WriteTo.
	require.Value(io.Copy(&actual, reader))
	if !bytes.Equal(actual.Bytes(), data[offset:offset+length]) {
		h.t.Fatalf("%d bytes at offset %d of %q differ from those stored; got %d bytes", length, offset, name, actual.Len())
	}
}

func (h *harness) requireAbsent(name string) {
	h.t.Helper()
	h.requireError(getError(h.HeadObject(h.ctx, h.bucket, name)), ErrNoSuchKey)
}

func (h *harness) requireError(actual, expected error) {
	h.t.Helper()
	if !errors.Is(actual, expected) {
		h.t.Fatalf("error is %v, expected %v", actual, expected)
	}
}

func getError[T any](_ T, err error) error { return err }
