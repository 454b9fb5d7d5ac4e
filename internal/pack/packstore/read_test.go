package packstore

import (
	"errors"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/disk"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

func TestAnyRangeIsReadableWithAnyTwoNodesDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, data, random := startCluster(t, 5, 5), newData(1<<20+1), rand.New(rand.NewPCG(1, 2))
		layout := c.writePack(data, pack.FullStrength)
		for range 20 {
			order := random.Perm(len(c.nodes))
			c.nodes[order[0]].stop()
			c.nodes[order[1]].stop()
			for range 5 {
				start := random.IntN(len(data))
				c.requireRange(c.nodes[order[2]], layout, start, data[start:min(len(data), start+1<<random.IntN(21))])
			}
			c.startNode(c.nodes[order[0]])
			c.startNode(c.nodes[order[1]])
			waitForReports()
		}
		for _, n := range c.nodes[2:] {
			n.stop()
		}
		if err := c.nodes[0].Read(t.Context(), layout, 0, make([]byte, len(data))); !errors.Is(err, ErrUnavailable) {
			t.Fatalf("Read with three nodes down = %v, expected ErrUnavailable", err)
		}
	})
}

func TestReadOfAPhotoIsOneDiskOperation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, data := startCluster(t, 5, 5), newData(4<<20)
		layout := c.writePack(data, pack.FullStrength)
		c.requireRange(c.nodes[1], layout, 5000, data[5000:155_000])
		readCount := int64(0)
		for _, n := range c.nodes {
			readCount += n.readCount.Load()
		}
		readBytes := c.getHolder(layout, 0).options.Disks.List()[0].GetStatus().ReadBytes
		if readCount != 1 || readBytes > 160_000 {
			t.Errorf("the disks read %d times and %d bytes, expected once and about 150000", readCount, readBytes)
		}
		if err := c.nodes[1].Read(t.Context(), layout, layout.Size-1, make([]byte, 2)); err == nil {
			t.Error("a read past the end succeeded")
		}
	})
}

func TestDamageInEveryFragmentIsDecoded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, data := startCluster(t, 5, 5), newData(4<<20)
		layout := c.writePack(data, pack.FullStrength)
		for index := range layout.Fragments {
			c.getFragmentFile(layout, index)[index*300_000] ^= 1
		}
		c.requireRange(c.nodes[0], layout, 0, data)
	})
}

func TestDamageInAdjacentBlocksIsDecodedAndRepaired(t *testing.T) {
	for _, nodeCount := range []int{3, 5} {
		synctest.Test(t, func(t *testing.T) {
			c, data := startCluster(t, nodeCount, nodeCount), newData(1<<20)
			layout := c.writePack(data, pack.FullStrength)
			for index := range layout.Fragments {
				c.damageBlock(layout, index, index)
			}
			for _, offset := range []int{0, 1, disk.DamageUnit - 1, disk.DamageUnit + 1} {
				c.requireRange(c.nodes[0], layout, offset, data[offset:])
				c.requireRange(c.nodes[0], layout, offset, data[offset:offset+2])
			}
			layout = c.repairPack(layout, (*View).PlanRepair)
			c.requireCode(layout, code{nodeCount - 2, 2}, 0)
			c.requireRange(c.nodes[0], layout, 0, data)
		})
	}
}

func TestReadReportsAnAbsentFragment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, data := startCluster(t, 5, 5), newData(1<<20)
		layout := c.writePack(data, pack.FullStrength)
		holder := c.getHolder(layout, 0)
		require.NoError(t, holder.fs.RemoveAll("/packs/fragments/0"))
		c.requireRange(holder, layout, 0, data)
		if ids := holder.options.Disks.List()[0].ListDamaged(); len(ids) != 1 || ids[0] != layout.GetFragmentID(0) {
			t.Errorf("ListDamaged = %v, expected %v", ids, layout.GetFragmentID(0))
		}
	})
}

func TestReadsAreHedgedAndThenAvoidASlowDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, data := startCluster(t, 5, 5), newData(1<<20)
		layout := c.writePack(data, pack.FullStrength)
		slow, reader := c.getHolder(layout, 0), c.getHolder(layout, 1)
		slow.delay.Store(int64(5 * time.Second))
		start := time.Now()
		for range 100 {
			c.requireRange(reader, layout, 0, data[:4096])
		}
		if elapsed := time.Since(start); elapsed > (maxLateCount+1)*minHedgeDelay || slow.readCount.Load() != maxLateCount {
			t.Errorf("the reads took %v and used the slow disk %d times", elapsed, slow.readCount.Load())
		}
	})
}
