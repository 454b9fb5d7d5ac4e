package multiraft

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/topology"
)

// corruptItem makes a stopped node lose the record of the item with the given number.
func (c *testCluster) corruptItem(id topology.NodeID, number int) { c.invertItemByte(id, number, 0) }

// corruptItemBody is corruptItem, but leaves the record intact outside its body.
func (c *testCluster) corruptItemBody(id topology.NodeID, number int) {
	c.invertItemByte(id, number, itemNumberLength)
}

func (c *testCluster) invertItemByte(id topology.NodeID, number, byteIndex int) {
	disk, copyCount := c.nodes[id].disk, 0
	names, err := disk.List("log")
	c.check(err)
	for _, name := range names {
		data, err := disk.UnsafeGetFileDataBuffer("log/" + name)
		c.check(err)
		if offset := bytes.Index(data, fmt.Appendf(nil, "%08dx", number)); offset >= 0 {
			data[offset+byteIndex] ^= 0xff
			copyCount++
		}
	}
	if copyCount == 0 {
		c.t.Fatalf("the log of %v does not hold item %d", id, number)
	}
}

// crashWhenIdle lets the logs record that their last writes are durable.
func (c *testCluster) crashWhenIdle(ids ...topology.NodeID) {
	time.Sleep(2 * time.Second)
	c.reportWatermarks()
	c.crash(ids...)
}

func TestReplicasWithDifferentDamagedEntriesRepairEachOther(t *testing.T) {
	for seed := range uint64(3 * *seedCount) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			runCluster(t, 0, threeNodes, func(c *testCluster) {
				random := rand.New(rand.NewPCG(seed, 0))
				for range 3 {
					firstItem := c.nextItem + 1
					for range 1 + random.IntN(2) { // Each restart starts a term.
						c.startMissingVoters()
						c.write(1 + random.IntN(12))
						c.crashWhenIdle(threeNodes...)
					}
					for item := firstItem; item <= c.nextItem; item++ {
						for _, index := range random.Perm(3)[:random.IntN(3)] { // One copy stays intact.
							c.corruptItem(threeNodes[index], item)
						}
					}
					c.start(threeNodes...)
					time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
					c.crash(threeNodes[:random.IntN(4)]...) // During the repair.
					c.startMissingVoters()
					c.verify(threeNodes...)
				}
			})
		})
	}
}

func (c *testCluster) startMissingVoters() {
	for _, id := range threeNodes {
		if c.getHost(id) == nil {
			c.start(id)
		}
	}
	c.waitUntilHealthy()
}

func TestReplicaThatLostItsLastEntryWaitsForTheOtherCopy(t *testing.T) {
	checkDamagedReplicaWaits(t, release.MaxClusterVersion)
}

// Cluster version 2 does not record the replicas' last entries, so another rule applies.
func TestDamagedReplicaWaitsForTheOtherCopyDuringAnUpgrade(t *testing.T) {
	checkDamagedReplicaWaits(t, release.VersionExtensible)
}

func checkDamagedReplicaWaits(t *testing.T, version release.ClusterVersion) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.clusterVersion.Store(uint32(version))
		c.write(3)
		c.crashWhenIdle(node2)
		c.write(1)
		time.Sleep(2 * time.Second)
		c.crash(node0, node1) // No watermark covers the last item.
		c.corruptItem(node1, c.nextItem)
		for range 2 { // Checkpoints, the timeout of the vote floor and a restart must not make it forget the damage.
			c.crash(node1, node2)
			c.start(node1, node2)
			time.Sleep(2 * time.Minute)
			c.expectNoLeader()
		}
		c.start(node0)
		c.verify(threeNodes...)
	})
}

func TestReplicaThatKnowsItsLastEntryRecoversWithABareQuorum(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.isMarkStoreStalled.Store(true) // A bare quorum with node2, which misses writes, would otherwise wait for the third replica.
		c.write(3)
		c.crashWhenIdle(node2)
		c.write(3)
		c.crashWhenIdle(node0, node1)
		c.corruptItem(node1, 2)
		c.start(node1, node2) // Only node2 has item 2, and only node1 has items 4 to 6.
		c.verify(node1, node2)
	})
}

func TestTwoReplicasThatLostTheirTablesCopyTheThird(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.write(100)
		c.crashWhenIdle(node2)
		c.write(2)
		c.crashWhenIdle(node0, node1)
		for _, id := range []topology.NodeID{node0, node1} {
			c.dropTable(id)
		}
		c.start(threeNodes...) // node2 has the only table, and lacks the last two items.
		c.verify(threeNodes...)
	})
}

// dropTable leaves a stopped node as the salvage of a damaged index does.
func (c *testCluster) dropTable(id topology.NodeID) {
	c.openDisk(id, func(options Options) {
		options.Store.DropTable(uint32(c.assignment.ID))
		c.check(options.Store.Flush())
	})
}

func TestOnlyDamageInsideBodiesLeavesAnEntryIntact(t *testing.T) {
	bodies := [][]byte{[]byte("<first body>"), []byte("<second body>")}
	data, _ := encodeCommands([]proposal{{data: bytes.Join(append([][]byte{[]byte("put")}, bodies...), nil)}, {data: []byte("delete")}})
	original := appendBytes(appendUvarints(nil, 0, 2, 1, 5, 2, 6, 2, 0), data)
	p := &replayer{options: Options{ListBodies: func(_ GroupID, command []byte) (listed []CommandBody) {
		for _, body := range bodies {
			if bytes.HasPrefix(command, []byte("p")) {
				listed = append(listed, CommandBody{Length: int64(len(body)), CRC: object.ComputeCRC(body)})
			}
		}
		return listed
	}}}
	for offset := range original {
		payload := bytes.Clone(original)
		payload[offset] ^= 0x10
		decoded, err := decodeRecord(recordAppend, payload)
		isIntact := err == nil && p.isIntactOutsideBodies(&decoded, segmentlog.Entry{Payload: payload, CRC: object.ComputeCRC(original)})
		if isInBody := bytes.IndexByte(original, '<') <= offset && offset <= bytes.LastIndexByte(original, '>'); isIntact != isInBody {
			t.Errorf("offset %d: isIntact = %t, expected %t", offset, isIntact, isInBody)
		}
	}
}
