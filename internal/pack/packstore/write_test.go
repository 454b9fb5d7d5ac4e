package packstore

import (
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/scheduler"
)

func TestCodeFollowsTopologyAndSize(t *testing.T) {
	for _, test := range []struct {
		nodeCount, domainCount, size int
		expected                     code
	}{
		{3, 3, 1 << 20, code{1, 2}}, {4, 4, 1 << 20, code{2, 2}}, {5, 5, 1 << 20, code{3, 2}}, {6, 3, 1 << 20, code{3, 3}},
		{8, 4, 1 << 20, code{5, 3}}, {9, 3, 1 << 20, code{5, 4}}, {10, 5, 1 << 20, code{7, 3}}, {12, 12, 1 << 20, code{7, 3}},
		{10, 5, 1, code{1, 2}}, {10, 5, 150_000, code{1, 2}}, {10, 5, 400_000, code{3, 2}},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, data := startCluster(t, test.nodeCount, test.domainCount), newData(test.size)
				layout := c.writePack(data, pack.QuorumStrength)
				c.requireCode(layout, test.expected, 0)
				for _, n := range c.nodes {
					n.losePower()
				}
				for _, n := range c.nodes {
					c.startNode(n)
				}
				waitForReports()
				c.requireRange(c.nodes[1], layout, 0, data)
			})
		})
	}
}

func TestParityIsPartOfTheFormat(t *testing.T) {
	s := &Store{options: Options{Scheduler: scheduler.New()}}
	cells, err := s.encodePack(t.Context(), code{7, 3}, newData(1000), new(slices.Repeat([]byte{0xff}, 2000)))
	if checksum := crc32.ChecksumIEEE(slices.Concat(cells...)); err != nil || checksum != 0xf6be415c {
		t.Fatalf("the cells have checksum %#x, so stored packs would not decode; error: %v", checksum, err)
	}
}

func TestWriteNarrowsTheCodeWhenADomainFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, data := startCluster(t, 10, 5), newData(1<<20)
		c.nodes[1].stop()
		c.nodes[6].stop()
		layout := c.writePack(data, pack.QuorumStrength)
		c.requireCode(layout, code{5, 3}, 0)
		time.Sleep(time.Second)
		c.requireRange(c.nodes[2], layout, 0, data)
		if count := c.nodes[2].countFiles(); count != 1 {
			t.Errorf("a node has %d files, expected 1 after the first attempt was deleted", count)
		}
	})
}

func TestThreeNodesWriteOnlyAtQuorumStrengthWithOneDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, data := startCluster(t, 3, 3), newData(100_000)
		requireUnavailable := func(strength pack.Strength) {
			t.Helper()
			if _, err := c.nodes[0].Write(t.Context(), c.reserveID(), data, strength); !errors.Is(err, ErrUnavailable) {
				t.Fatalf("Write = %v, expected ErrUnavailable", err)
			}
		}
		c.nodes[2].stop()
		layout := c.writePack(data, pack.QuorumStrength)
		c.requireCode(layout, replicationCode, 1)
		requireUnavailable(pack.FullStrength)
		c.nodes[1].stop()
		c.requireRange(c.nodes[0], layout, 0, data)
		requireUnavailable(pack.QuorumStrength)
	})
}

func TestWritesMoveAwayFromAStalledDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, data := startCluster(t, 5, 5), newData(1<<20)
		c.nodes[3].delay.Store(int64(5 * time.Second))
		start := time.Now()
		for range maxLateCount {
			layout := c.writePack(data, pack.QuorumStrength)
			c.requireCode(layout, code{3, 2}, 1)
			c.requireRange(c.nodes[1], layout, 0, data)
		}
		c.requireCode(c.writePack(data, pack.FullStrength), code{2, 2}, 0)
		if elapsed := time.Since(start); elapsed > (maxLateCount+1)*userSlack {
			t.Errorf("the writes took %v", elapsed)
		}
		c.nodes[3].delay.Store(0)
		time.Sleep(maxSlowPeriod)
		c.requireCode(c.writePack(data, pack.QuorumStrength), code{3, 2}, 0)
	})
}

func TestLateFragmentGoesToASpareNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 4, 4)
		c.network.SetCut(c.nodes[0].id, c.nodes[3].id, true)
		start := time.Now()
		for range 20 {
			c.requireCode(c.writePack(newData(1000), pack.FullStrength), replicationCode, 0)
		}
		if elapsed := time.Since(start); elapsed > (maxLateCount+1)*userSlack {
			t.Errorf("the writes took %v", elapsed)
		}
	})
}

func TestWritesSucceedWhileEnoughNodesHaveRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, data := startCluster(t, 5, 5), newData(1<<20)
		for index, expected := range []code{{2, 2}, {1, 2}} {
			c.nodes[index].setUsedPercent(100)
			waitForReports()
			c.requireCode(c.writePack(data, pack.QuorumStrength), expected, 0)
		}
		c.nodes[2].setUsedPercent(99)
		waitForReports()
		if _, err := c.nodes[0].Write(t.Context(), c.reserveID(), data, pack.QuorumStrength); !errors.Is(err, ErrFull) {
			t.Fatalf("Write = %v, expected ErrFull", err)
		}
		layout, err := c.nodes[0].WriteIntoReserve(t.Context(), c.reserveID(), data)
		if err != nil {
			t.Fatal(err)
		}
		c.requireCode(&layout, replicationCode, 0)
	})
}

// BenchmarkBackgroundWrite measures the writer and all five receivers, TLS included.
func BenchmarkBackgroundWrite(b *testing.B) {
	c, data := startCluster(b, 5, 5), newData(4<<20)
	ctx := scheduler.WithClass(b.Context(), scheduler.ClassDrain)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		layout, err := c.nodes[0].Write(ctx, c.reserveID(), data, pack.FullStrength)
		if err != nil {
			b.Fatal(err)
		}
		c.nodes[0].Delete(&layout)
	}
}
