package multiraft

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/testutil/transporttest"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	testSegmentBytes = 32 << 10
	testTimeout      = time.Minute // Of virtual time.
)

var (
	node0 = topology.NewNodeID(topology.ClusterA, 0)
	node1 = topology.NewNodeID(topology.ClusterA, 1)
	node2 = topology.NewNodeID(topology.ClusterA, 2)
	node3 = topology.NewNodeID(topology.ClusterA, 3)
	node4 = topology.NewNodeID(topology.ClusterA, 4)

	allNodes   = []topology.NodeID{node0, node1, node2, node3, node4}
	threeNodes = allNodes[:3]
)

// testNode outlives the processes that run on its disk.
type testNode struct {
	disk           *vfs.MemFS
	isApplyStalled atomic.Bool
	isSyncStalled  atomic.Bool          // Of the log.
	readDelay      atomic.Int64         // Of each read of the log, in nanoseconds.
	syncDelay      atomic.Int64         // Of each sync of the log, in nanoseconds.
	clockOffset    atomic.Int64         // Of the wall clock, in nanoseconds.
	isRestored     bool                 // The next start has Options.IsDiskRestored.
	host           atomic.Pointer[Host] // Nil while the node is down.
	watermarks     Watermarks           // What the control group would hold.
}

// testCluster runs one group of listMachines. Only the test's goroutine may
// call the methods that start, stop or assign nodes.
type testCluster struct {
	*transporttest.Network
	t          *testing.T
	nodes      map[topology.NodeID]*testNode
	assignment Assignment
	// otherAssignments are further groups with higher IDs, which start adds. They ignore isApplyStalled.
	otherAssignments []Assignment
	// isControlReachable makes start call ConfirmWatermarks instead of SkipWatermarks.
	isControlReachable      bool
	areWatermarksIncomplete bool
	isMarkStoreStalled      atomic.Bool
	clusterVersion          atomic.Uint32 // Zero means release.MaxClusterVersion.

	mutex        sync.Mutex
	nextItem     int
	acknowledged map[uint64]string // By list index.
	refused      map[string]bool
	voterMarks   VoterMarks // What the control group would hold.
}

// runCluster starts group id on voters and runs scenario in virtual time.
func runCluster(t *testing.T, id GroupID, voters []topology.NodeID, scenario func(*testCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ids := slices.Compact(slices.Sorted(slices.Values(slices.Concat(allNodes, voters))))
		c := &testCluster{
			Network: transporttest.NewNetwork(t, ids...), t: t, nodes: map[topology.NodeID]*testNode{},
			assignment: Assignment{ID: id, Replicas: voters, InitialReplicas: voters}, isControlReachable: true,
			acknowledged: map[uint64]string{}, refused: map[string]bool{}, voterMarks: VoterMarks{},
		}
		for _, node := range ids {
			c.nodes[node] = &testNode{disk: vfs.NewCrashableMem(), watermarks: Watermarks{}}
		}
		defer c.crash(ids...)
		c.start(voters...)
		c.waitForLeader(voters[0])
		// A replica that first reaches its peers after their election cannot vote until it has caught up.
		// One that has not synced the leader's term would have an empty disk after a crash.
		c.waitUntil("every replica can vote and knows the leader", func() bool {
			synctest.Wait() // A sync takes no virtual time.
			return !slices.ContainsFunc(voters, func(id topology.NodeID) bool {
				status := c.getGroup(id).GetStatus()
				return status.Recovering || status.Leader != voters[0]
			})
		})
		scenario(c)
	})
}

func (c *testCluster) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *testCluster) start(ids ...topology.NodeID) {
	for _, id := range ids {
		node := c.nodes[id]
		onFatal := func(err error) { c.t.Errorf("node %v: fatal error: %v", id, err) }
		logDisk := errorfs.Wrap(node.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt {
				time.Sleep(time.Duration(node.readDelay.Load()))
			}
			if operation.Kind == errorfs.OpFileSyncData {
				time.Sleep(time.Duration(node.syncDelay.Load()))
			}
			for (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData) && node.isSyncStalled.Load() {
				time.Sleep(tickInterval)
			}
			return nil
		}))
		log, err := segmentlog.Open(segmentlog.Options{FS: logDisk, Directory: "log", OnFatal: onFatal, SegmentSize: testSegmentBytes})
		c.check(err)
		store, err := rowstore.Open(rowstore.Options{FS: node.disk, Directory: "rows", Log: log, OnFatal: onFatal, MemoryBytes: 4 << 20})
		c.check(err)
		endpoint, err := transport.New(c.NewOptions(id))
		c.check(err)
		host, err := Open(Options{
			Node: id, Log: log, Store: store, Transport: endpoint, OnFatal: onFatal, CheckpointBytes: testSegmentBytes, IsDiskRestored: node.isRestored,
			Logger:          slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", id),
			StoreVoterMarks: c.storeVoterMarks,
			Now:             func() time.Time { return time.Now().Add(time.Duration(node.clockOffset.Load())) },
			ListBodies:      listItemBodies,
			NewStateMachine: func(group GroupID) StateMachine {
				if slices.ContainsFunc(c.otherAssignments, func(other Assignment) bool { return other.ID == group }) {
					return &listMachine{isStalled: new(atomic.Bool)}
				}
				return &listMachine{isStalled: &node.isApplyStalled}
			},
			GetClusterVersion: func() release.ClusterVersion {
				return cmp.Or(release.ClusterVersion(c.clusterVersion.Load()), release.MaxClusterVersion)
			},
		})
		c.check(err)
		node.isRestored = false
		host.SetGroups(append([]Assignment{c.assignment}, c.otherAssignments...))
		host.ConfirmVoterMarks(c.getVoterMarks())
		if c.areWatermarksIncomplete {
			host.MarkWatermarksIncomplete()
		}
		if c.isControlReachable {
			host.ConfirmWatermarks(node.watermarks)
		} else {
			host.SkipWatermarks()
		}
		c.check(endpoint.Listen(id.String()))
		node.host.Store(host)
	}
}

func (c *testCluster) storeVoterMarks(_ context.Context, marks VoterMarks) error {
	if c.isMarkStoreStalled.Load() {
		return errors.New("isMarkStoreStalled is true")
	}
	c.mutex.Lock()
	c.voterMarks.MergeMarks(marks)
	c.mutex.Unlock()
	return nil
}

func (c *testCluster) getVoterMarks() VoterMarks {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return SelectVoterMarks(c.voterMarks, topology.ClusterA)
}

// crash stops the nodes as a power loss does.
func (c *testCluster) crash(ids ...topology.NodeID) {
	for _, id := range ids {
		node := c.nodes[id]
		host := node.host.Swap(nil)
		if host == nil {
			continue
		}
		c.check(host.options.Transport.Close())
		node.isApplyStalled.Store(false)
		host.Close()
		node.disk = c.copyDisk(id)
		c.check(errors.Join(host.options.Store.Close(), host.options.Log.Close()))
	}
}

func (c *testCluster) copyDisk(id topology.NodeID) *vfs.MemFS {
	return c.nodes[id].disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(uint64(id), 0))})
}

// restartWithDisk replaces the disk of a node.
func (c *testCluster) restartWithDisk(id topology.NodeID, disk *vfs.MemFS) {
	c.crash(id)
	c.nodes[id].disk = disk
	c.start(id)
}

func (c *testCluster) isolate(id topology.NodeID) {
	c.Partition([]topology.NodeID{id}, slices.DeleteFunc(slices.Clone(allNodes), func(other topology.NodeID) bool { return other == id }))
}

// reportWatermarks does what the control group's reports do.
func (c *testCluster) reportWatermarks() {
	time.Sleep(5 * tickInterval)
	for _, node := range c.nodes {
		if host := node.host.Load(); host != nil && host.AreWatermarksChecked() {
			node.watermarks.Merge(host.GetWatermarks())
		}
	}
}

func (c *testCluster) assign(voters ...topology.NodeID) {
	c.assignment.Replicas = voters
	for _, node := range c.nodes {
		if host := node.host.Load(); host != nil {
			host.SetGroups([]Assignment{c.assignment})
		}
	}
}

func (c *testCluster) getHost(id topology.NodeID) *Host { return c.nodes[id].host.Load() }

// getGroup returns nil if the node is down.
func (c *testCluster) getGroup(id topology.NodeID) *Group {
	if host := c.getHost(id); host != nil {
		for _, group := range host.ListGroups() {
			return group
		}
	}
	return nil
}

// findLeader returns the leader of the highest term, or zero.
func (c *testCluster) findLeader() (leader topology.NodeID) {
	var term uint64
	for id := range c.nodes {
		if group := c.getGroup(id); group != nil {
			if status := group.GetStatus(); status.IsLeader && status.Term > term {
				leader, term = id, status.Term
			}
		}
	}
	return leader
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.logStatuses()
			c.t.Fatalf("timed out waiting until %s", description)
		}
	}
}

func (c *testCluster) logStatuses() {
	c.t.Logf("assignment: %+v", c.assignment)
	for id := range c.nodes {
		if group := c.getGroup(id); group != nil {
			c.t.Logf("%v: %+v", id, group.GetStatus())
		}
	}
}

func (c *testCluster) waitForLeader(expected topology.NodeID) {
	c.t.Helper()
	c.waitUntil(expected.String()+" leads", func() bool { return c.findLeader() == expected })
}

func (c *testCluster) expectNoLeader() {
	c.t.Helper()
	for range 200 {
		time.Sleep(tickInterval)
		if leader := c.findLeader(); leader != 0 {
			c.t.Fatalf("%v was elected, expected no leader", leader)
		}
	}
}

// proposeAsync proposes a new item of size bytes and records the outcome.
func (c *testCluster) proposeAsync(group *Group, size int) <-chan error {
	c.mutex.Lock()
	c.nextItem++
	item := fmt.Sprintf("%08d", c.nextItem) + strings.Repeat("x", size-8)
	c.mutex.Unlock()
	outcome := make(chan error, 1)
	group.Propose([]byte(item), func(result any, err error) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if err == nil {
			index := result.(uint64)
			if _, exists := c.acknowledged[index]; exists {
				c.t.Errorf("two items were acknowledged at index %d", index)
			}
			c.acknowledged[index] = item
		} else if !errors.Is(err, ErrOutcomeUnknown) {
			c.refused[item] = true
		}
		outcome <- err
	})
	return outcome
}

// write appends count items of 1 KiB through whichever node leads.
func (c *testCluster) write(count int) {
	c.t.Helper()
	for range count {
		c.waitUntil("a write succeeds", func() bool {
			leader := c.findLeader()
			return leader != 0 && <-c.proposeAsync(c.getGroup(leader), 1024) == nil
		})
	}
}

// read checks that a linearizable read on group sees every acknowledged item.
func (c *testCluster) read(group *Group) error {
	c.mutex.Lock()
	var expectedLength uint64
	for index := range c.acknowledged {
		expectedLength = max(expectedLength, index+1)
	}
	c.mutex.Unlock()
	outcome := make(chan error, 1)
	group.ReadIndex(func(err error) { outcome <- err })
	err := <-outcome
	if length := getListMachine(group).published.Load(); err == nil && length < expectedLength {
		c.t.Errorf("a read saw %d items, expected at least %d", length, expectedLength)
	}
	return err
}

func getListMachine(group *Group) *listMachine { return group.GetStateMachine().(*listMachine) }

// verify checks that the replicas converge on one list, which has every
// acknowledged item at its index, no refused item and no duplicate.
func (c *testCluster) verify(replicas ...topology.NodeID) {
	c.t.Helper()
	c.write(1)
	length := slices.Max(slices.Collect(maps.Keys(c.acknowledged))) + 1
	var expected []string
	for _, id := range replicas {
		group := c.getGroup(id)
		c.waitUntil(id.String()+" has caught up", func() bool {
			return getListMachine(group).published.Load() == length && !group.GetStatus().Recovering
		})
		items, err := getListMachine(group).readItems()
		c.check(err)
		if expected != nil && !slices.Equal(items, expected) {
			c.t.Fatalf("the lists of %v and %v differ", replicas[0], id)
		}
		expected = items
	}
	for index, item := range c.acknowledged {
		if expected[index] != item {
			c.t.Fatalf("index %d holds item %.8s, expected the acknowledged item %.8s", index, expected[index], item)
		}
	}
	for _, item := range expected {
		if c.refused[item] {
			c.t.Fatalf("item %.8s was refused but applied", item)
		}
	}
	if slices.Sort(expected); len(slices.Compact(expected)) != int(length) {
		c.t.Fatal("an item was applied twice")
	}
}
