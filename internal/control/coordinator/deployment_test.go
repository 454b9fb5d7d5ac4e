package coordinator

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/testutil/transporttest"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	a, b, witness = topology.ClusterA, topology.ClusterB, topology.Witness

	testNodeCount  = 4
	testShardCount = 4
)

// deployment runs the control planes and the empty shards of a deployment in a
// synctest bubble. Throughout, it checks that all leases are for one cluster.
type deployment struct {
	*operator.Operator
	t       *testing.T
	network *transporttest.Network
	initial *control.Configuration
	disks   map[topology.NodeID]vfs.FS
	// diskUsages maps a topology.NodeID to the control.DiskUsage that it reports instead of an empty disk.
	diskUsages      sync.Map
	isTokenConsumed atomic.Bool
	clockOffsets    [witness + 1]atomic.Int64 // The time.Duration by which the wall clocks of a site are ahead.

	mutex   sync.Mutex
	running map[topology.NodeID]*testNode
}

type testNode struct {
	*controlrpc.Client
	transport *transport.Transport
	host      *multiraft.Host
	stop      func()
}

func listNodes(site topology.Site, count int) []topology.NodeID {
	ids := make([]topology.NodeID, count)
	for index := range ids {
		ids[index] = topology.NewNodeID(site, index)
	}
	return ids
}

// startDeployment returns when cluster a serves. The network also knows one spare node at each site.
// startDeployment starts testNodeCount nodes of each cluster, the witness and extraNodes.
func startDeployment(t *testing.T, options control.InitialOptions, extraNodes ...topology.NodeID) *deployment {
	d := &deployment{t: t, disks: map[topology.NodeID]vfs.FS{}, running: map[topology.NodeID]*testNode{}}
	d.network = transporttest.NewNetwork(t, slices.Concat(listNodes(a, testNodeCount+1), listNodes(b, testNodeCount+1), listNodes(witness, 2))...)
	members := slices.Concat(listNodes(a, testNodeCount), listNodes(b, testNodeCount), listNodes(witness, 1), extraNodes)
	options.Nodes, options.ShardCount, options.RootKey = d.describeNodes(members...), testShardCount, control.GenerateAccessKey()
	var err error
	d.initial, err = control.NewInitialConfiguration(options)
	require.NoError(t, err)
	t.Cleanup(func() { d.stopNodes(slices.Collect(maps.Keys(d.running))...) })
	d.startNodes(members...)

	operatorTransport, err := transport.New(d.network.NewOptions(transport.Operator))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, operatorTransport.Close()) })
	d.Operator = operator.New(operatorTransport, options.Nodes)
	go func() {
		for wait.Sleep(t.Context(), 5*time.Millisecond) == nil {
			d.checkLeases()
		}
	}()
	d.waitUntil("the primary serves", func(c *control.Configuration) bool { return c.HasServed })
	time.Sleep(controlrpc.LeaseExpiry)
	d.waitUntilWitnessIsWeighted()
	return d
}

func (d *deployment) describeNodes(ids ...topology.NodeID) []topology.Node {
	var nodes []topology.Node
	for _, node := range d.network.Nodes {
		if slices.Contains(ids, node.ID) {
			node.FailureDomain = node.ID.String()
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (d *deployment) startNodes(ids ...topology.NodeID) {
	for _, id := range ids {
		node := d.startNode(id)
		d.mutex.Lock()
		d.running[id] = node
		d.mutex.Unlock()
	}
}

func (d *deployment) startNode(id topology.NodeID) *testNode {
	t := d.t
	hasIntactDisk := d.disks[id] != nil
	if !hasIntactDisk {
		d.disks[id] = vfs.NewMem()
	}
	disk, logger := d.disks[id], slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", id)
	onFatal := func(err error) {
		if !errors.Is(err, controlrpc.ErrRetired) {
			t.Errorf("node %s: %v", id, err)
		}
	}
	network, err := transport.New(d.network.NewOptions(id))
	require.NoError(t, err)
	log, err := segmentlog.Open(segmentlog.Options{FS: disk, Directory: "log", OnFatal: onFatal, SegmentSize: 1 << 20})
	require.NoError(t, err)
	store, err := rowstore.Open(rowstore.Options{FS: disk, Directory: "rows", Log: log, Logger: logger, OnFatal: onFatal, MemoryBytes: 8 << 20})
	require.NoError(t, err)
	readClock := func() time.Time { return time.Now().Add(time.Duration(d.clockOffsets[id.GetSite()].Load())) }
	client, err := controlrpc.OpenClient(controlrpc.ClientOptions{HasIntactDisk: hasIntactDisk, ConsumeBootstrapToken: d.consumeBootstrapToken, Transport: network, FS: disk, Directory: "/", Initial: d.initial, ConfiguredNodes: d.network.Nodes, Now: readClock, Logger: logger, OnFatal: onFatal})
	require.NoError(t, err)
	host, err := multiraft.Open(multiraft.Options{
		Node: id, Log: log, Store: store, Transport: network, OnFatal: onFatal, Logger: logger,
		NewStateMachine: func(group multiraft.GroupID) multiraft.StateMachine {
			if group.IsControl() {
				return client.NewStateMachine()
			}
			return shard.New(id.GetSite())
		},
	})
	require.NoError(t, err)
	coordinator := Start(Options{Node: id, Client: client, Host: host, GetDiskUsage: func() controlrpc.DiskUsage { return d.getDiskUsage(id) }, Now: readClock, Logger: logger})
	require.NoError(t, network.Listen(id.String()))
	// In a full node, the replication service logs the active epoch, and copies the shards to a forced peer.
	ctx, stopLogging := context.WithCancel(t.Context())
	var logging sync.WaitGroup
	logging.Go(func() {
		for wait.Sleep(ctx, planInterval) == nil {
			localReplicas{Host: host}.AdvanceEpoch(ctx, client.GetConfiguration().Epoch)
			copyToForcedPeer(ctx, host, client.GetConfiguration(), id.GetSite())
		}
	})
	return &testNode{Client: client, transport: network, host: host, stop: func() {
		stopLogging()
		logging.Wait()
		err := network.Close()
		coordinator.Close()
		host.Close()
		require.NoError(t, errors.Join(err, store.Close(), log.Close()))
	}}
}

// copyToForcedPeer takes one step of the copy of each empty shard that host leads, and ends its reconciliation after a forced failover.
func copyToForcedPeer(ctx context.Context, host *multiraft.Host, configuration *control.Configuration, site topology.Site) {
	for group, replica := range (localReplicas{Host: host}).iterateLedShards() {
		if command, err := replica.PlanCopy(uint64(configuration.Clusters[site.GetPeer()].ForcedIncarnation), 1); command != nil && err == nil {
			_, _ = group.Commit(ctx, multiraft.AnyTerm, shard.EncodeCommand(command)) // The next step repeats it.
		}
		if forced := configuration.Clusters[site].ForcedIncarnation; !replica.IsReconciled(forced) {
			_, _ = group.Commit(ctx, multiraft.AnyTerm, shard.EncodeCommand(&shard.FinishRestore{Incarnation: forced}))
		}
	}
}

func (d *deployment) consumeBootstrapToken() (bool, error) { return !d.isTokenConsumed.Swap(true), nil }

func (d *deployment) getDiskUsage(id topology.NodeID) controlrpc.DiskUsage {
	usage, _ := d.diskUsages.LoadOrStore(id, controlrpc.DiskUsage{FreeBytes: 1 << 30})
	return usage.(controlrpc.DiskUsage)
}

func (d *deployment) stopNodes(ids ...topology.NodeID) {
	for _, id := range ids {
		d.mutex.Lock()
		node := d.running[id]
		delete(d.running, id)
		d.mutex.Unlock()
		node.stop()
	}
}

func (d *deployment) getNode(site topology.Site, index int) *testNode {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.running[topology.NewNodeID(site, index)]
}

// findControlLeader returns 0 if no running node leads the control group.
func (d *deployment) findControlLeader() topology.NodeID {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for id, node := range d.running {
		if group := node.host.GetGroup(node.GetConfiguration().GetControlGroup()); group != nil && group.GetStatus().IsLeader {
			return id
		}
	}
	return 0
}

// cutSites discards the traffic between one site and the others, in both directions.
func (d *deployment) cutSites(site topology.Site, others ...topology.Site) {
	for _, other := range others {
		for _, x := range d.initial.ListNodeIDs(site) {
			for _, y := range d.initial.ListNodeIDs(other) {
				d.network.Cut(x, y)
				d.network.Cut(y, x)
			}
		}
	}
}

// checkLeases fails the test if a node could acknowledge a write for one
// cluster although another node knows a later epoch of the other cluster.
func (d *deployment) checkLeases() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var latest object.Epoch
	for _, node := range d.running {
		latest = max(latest, node.GetConfiguration().Epoch)
	}
	noWait, cancel := context.WithCancel(context.Background())
	cancel()
	for id, node := range d.running {
		epoch := node.GetConfiguration().Epoch
		if epoch < latest && topology.GetOwner(epoch) != topology.GetOwner(latest) && node.ConfirmWrite(noWait, epoch) == nil {
			d.t.Errorf("node %s holds a lease for epoch %d while epoch %d is active", id, epoch, latest)
		}
	}
}

func (d *deployment) waitUntil(description string, condition func(*control.Configuration) bool) *control.Configuration {
	d.t.Helper()
	ctx, cancel := context.WithTimeout(d.t.Context(), time.Minute)
	defer cancel()
	configuration, err := d.WaitUntil(ctx, condition)
	if err != nil {
		d.t.Fatalf("wait until %s: %v", description, err)
	}
	return configuration
}

func (d *deployment) waitUntilSettled() *control.Configuration {
	d.t.Helper()
	ctx, cancel := context.WithTimeout(d.t.Context(), time.Minute)
	defer cancel()
	configuration, err := d.WaitUntilSettled(ctx)
	require.NoError(d.t, err)
	return configuration
}

// watchWrites admits and confirms writes on the nodes of site with the given indexes, by default all,
// until the returned function is called, which reports the longest wait. A refusal fails the test.
func (d *deployment) watchWrites(site topology.Site, indexes ...int) func() time.Duration {
	ctx, cancel := context.WithCancel(d.t.Context())
	var writers sync.WaitGroup
	longestWaits := make([]time.Duration, testNodeCount+1)
	for index := range longestWaits {
		node := d.getNode(site, index)
		if node == nil || (len(indexes) > 0 && !slices.Contains(indexes, index)) {
			continue
		}
		writers.Go(func() {
			for wait.Sleep(ctx, 3*time.Millisecond) == nil {
				start := time.Now()
				epoch, err := node.AcquireWrite(d.t.Context())
				if err == nil {
					time.Sleep(20 * time.Millisecond)
					err = node.ConfirmWrite(d.t.Context(), epoch)
					node.ReleaseWrite()
				}
				if err != nil {
					d.t.Errorf("a write on node %s%d failed: %v", site, index, err)
					return
				}
				longestWaits[index] = max(longestWaits[index], time.Since(start))
			}
		})
	}
	d.t.Cleanup(writers.Wait)
	return func() time.Duration {
		cancel()
		writers.Wait()
		return slices.Max(longestWaits)
	}
}
