package packstore

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/disk"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/testutil/transporttest"
	"github.com/epochstore/epochstore/internal/topology"
)

const testRepairDelay = time.Minute

// testCluster is one store with one disk per node, on an in-memory network.
type testCluster struct {
	t          testing.TB
	network    *transporttest.Network
	members    Members
	nodes      []*testNode
	lastNumber uint64
}

type testNode struct {
	*Store
	id         topology.NodeID
	fs         *vfs.MemFS
	stop       func()
	delay      atomic.Int64 // Of each read and sync of a fragment.
	writeDelay atomic.Int64 // Of each write to a file.
	readCount  atomic.Int64
}

func startCluster(t testing.TB, nodeCount, domainCount int) *testCluster {
	c := &testCluster{t: t, members: Members{RepairDelay: testRepairDelay}}
	var ids []topology.NodeID
	for index := range nodeCount {
		id := topology.NewNodeID(topology.ClusterA, index)
		ids = append(ids, id)
		c.members.Nodes = append(c.members.Nodes, topology.Node{ID: id, FailureDomain: fmt.Sprint("rack", index%domainCount)})
		c.nodes = append(c.nodes, &testNode{id: id, fs: vfs.NewCrashableMem()})
	}
	c.network = transporttest.NewNetwork(t, ids...)
	for _, n := range c.nodes {
		c.startNode(n)
	}
	time.Sleep(2 * retryInterval)
	return c
}

func (c *testCluster) startNode(n *testNode) {
	logger, nodeScheduler, endpoint := slog.New(slog.DiscardHandler), scheduler.New(), c.network.StartTransport(n.id)
	disks := disk.NewSet(disk.Options{
		FS: errorfs.Wrap(n.fs, errorfs.InjectorFunc(n.interceptOperation)), Node: n.id, DeploymentID: "test",
		ShardCount: 1, ScrubDeadline: 1000 * time.Hour, Now: time.Now,
		GetReserveBytes: func(uint64) (uint64, uint64) { return 2 << 30, 1 }, Scheduler: nodeScheduler, Logger: logger,
	})
	if _, err := disks.Open("/packs", true); err != nil {
		c.t.Fatal(err)
	}
	store := New(Options{Transport: endpoint, Disks: disks, Scheduler: nodeScheduler, Logger: logger})
	store.SetMembers(c.members)
	n.Store, n.stop = store, func() {
		_ = endpoint.Close()
		store.Close()
		disks.Close()
	}
	c.t.Cleanup(n.stop)
}

func (n *testNode) interceptOperation(operation errorfs.Op) error {
	if operation.Kind == errorfs.OpFileReadAt {
		n.readCount.Add(1)
	}
	if operation.Kind == errorfs.OpFileReadAt || operation.Kind == errorfs.OpFileSyncData {
		time.Sleep(time.Duration(n.delay.Load()))
	}
	if operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt {
		time.Sleep(time.Duration(n.writeDelay.Load()))
	}
	return nil
}

// losePower stops the node and discards what it has not synced.
func (n *testNode) losePower() {
	n.fs = n.fs.CrashClone(vfs.CrashCloneCfg{})
	n.stop()
}

func (n *testNode) setUsedPercent(percent uint64) {
	n.fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: (100 - percent) << 30})
}

func (n *testNode) countFiles() int {
	fragments, _ := n.fs.List("/packs/fragments/0")
	incoming, _ := n.fs.List("/packs/incoming")
	return len(fragments) + len(incoming) - strings.Count(strings.Join(incoming, " "), "probe")
}

func waitForReports() { time.Sleep(2 * reportInterval) }

func newData(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return data
}

func (c *testCluster) reserveID() pack.ID {
	c.lastNumber++
	return pack.ID{Incarnation: 1, Number: c.lastNumber}
}

// writePack writes through the first node.
func (c *testCluster) writePack(data []byte, strength pack.Strength) *pack.Layout {
	c.t.Helper()
	layout, err := c.nodes[0].Write(c.t.Context(), c.reserveID(), data, strength)
	if err != nil {
		c.t.Fatal(err)
	}
	return &layout
}

func (c *testCluster) getHolder(layout *pack.Layout, index int) *testNode {
	return c.nodes[layout.Fragments[index].Disk.GetNode().GetIndex()]
}

func (c *testCluster) getFragmentFile(layout *pack.Layout, index int) []byte {
	c.t.Helper()
	content, err := c.getHolder(layout, index).fs.UnsafeGetFileDataBuffer("/packs/fragments/0/" + layout.GetFragmentID(index).String())
	if err != nil {
		c.t.Fatal(err)
	}
	return content
}

// damageBlock inverts a bit in one of the first blocks of a fragment, and marks the fragment in layout.
func (c *testCluster) damageBlock(layout *pack.Layout, index, blockIndex int) {
	c.getFragmentFile(layout, index)[blockIndex*disk.DamageUnit+100] ^= 1
	layout.Fragments[index].IsDamaged = true
}

func (c *testCluster) requireRange(reader *testNode, layout *pack.Layout, offset int, expected []byte) {
	c.t.Helper()
	actual := make([]byte, len(expected))
	if err := reader.Read(c.t.Context(), layout, int64(offset), actual); err != nil || !bytes.Equal(actual, expected) {
		c.t.Fatalf("%d bytes at offset %d of %+v differ; error: %v", len(expected), offset, layout, err)
	}
}

func (c *testCluster) requireCode(layout *pack.Layout, expected code, expectedMissingCount int) {
	c.t.Helper()
	if getCode(layout) != expected || layout.CountMissing() != expectedMissingCount {
		c.t.Fatalf("the code is %s with %d missing, expected %s with %d", getCode(layout), layout.CountMissing(), expected, expectedMissingCount)
	}
	nodeCounts, domainCounts := map[topology.NodeID]int{}, map[string]int{}
	for _, fragment := range layout.Fragments {
		if fragment.IsMissing() {
			continue
		}
		node := c.members.Nodes[fragment.Disk.GetNode().GetIndex()]
		nodeCounts[node.ID]++
		domainCounts[node.FailureDomain]++
		if nodeCounts[node.ID] > 1 || domainCounts[node.FailureDomain] >= expected.parityCount {
			c.t.Fatalf("node %s or its failure domain holds too many of %+v", node.ID, layout.Fragments)
		}
	}
}
