package packstore

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/disk"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

type planFunc func(*View, *pack.Layout) (Plan, bool)

// repairPack runs through the first node, and deletes the replaced fragments.
func (c *testCluster) repairPack(layout *pack.Layout, makePlan planFunc) *pack.Layout {
	c.t.Helper()
	plan, found := makePlan(c.nodes[0].GetView(), layout)
	if !found {
		c.t.Fatalf("there is no plan for %+v", layout)
	}
	repaired, err := c.nodes[0].Repair(scheduler.WithClass(c.t.Context(), scheduler.ClassRepair), layout, plan, c.reserveID().Number)
	if err != nil {
		c.t.Fatal(err)
	}
	c.nodes[0].DeleteReplaced(layout, &repaired)
	time.Sleep(time.Second)
	return &repaired
}

func (c *testCluster) requireNoPlan(layout *pack.Layout, makePlan planFunc) {
	c.t.Helper()
	if plan, found := makePlan(c.nodes[0].GetView(), layout); found {
		c.t.Fatalf("the plan is %+v, expected none", plan)
	}
}

func TestRepairedFragmentsRestoreThePack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, data := startCluster(t, 5, 5), newData(1<<20)
		layout := c.writePack(data, pack.FullStrength)
		c.requireNoPlan(layout, (*View).PlanRepair)
		clear(c.getFragmentFile(layout, 0))
		layout.Fragments[0].IsDamaged, layout.Fragments[4] = true, pack.Fragment{}
		if count := c.nodes[0].GetView().CountSpareFragments(layout); count != 0 {
			t.Fatalf("CountSpareFragments = %d, expected 0", count)
		}
		layout = c.repairPack(layout, (*View).PlanRepair)
		c.requireCode(layout, code{3, 2}, 0)
		c.getHolder(layout, 1).stop()
		c.getHolder(layout, 2).stop()
		c.requireRange(c.getHolder(layout, 3), layout, 0, data)
	})
}

func TestCodeNarrowsAfterTheRepairDelayAndWidensAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, data := startCluster(t, 10, 5), newData(1<<20)
		layout := c.writePack(data, pack.FullStrength)
		c.nodes[1].stop()
		c.nodes[6].stop()
		waitForReports()
		c.requireNoPlan(layout, (*View).PlanRepair)
		time.Sleep(testRepairDelay)
		layout = c.repairPack(layout, (*View).PlanRepair)
		c.requireCode(layout, code{5, 3}, 0)
		c.requireNoPlan(layout, (*View).PlanEncoding)

		c.startNode(c.nodes[1])
		c.startNode(c.nodes[6])
		waitForReports()
		layout = c.repairPack(layout, (*View).PlanEncoding)
		c.requireCode(layout, code{7, 3}, 0)
		c.requireRange(c.nodes[1], layout, 0, data)
		if count := c.nodes[2].countFiles(); count != 1 {
			t.Errorf("a node has %d files, expected 1", count)
		}
	})
}

func TestDamagedFragmentOfALostPackMovesWithItsIntactBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, data := startCluster(t, 5, 5), newData(1<<20)
		layout := c.writePack(data, pack.FullStrength)
		leaving := c.getHolder(layout, 0)
		c.getFragmentFile(layout, 0)[disk.DamageUnit+100] ^= 1
		clear(c.getFragmentFile(layout, 1))
		clear(c.getFragmentFile(layout, 2))
		for index := range 3 {
			layout.Fragments[index].IsDamaged = true
		}
		c.members.Leaving = append(c.members.Leaving, leaving.id)
		c.nodes[0].SetMembers(c.members)

		layout = c.repairPack(layout, (*View).PlanRepair)
		holder := c.getHolder(layout, 0)
		if holder == leaving || !layout.Fragments[0].IsDamaged {
			t.Fatalf("the fragment is %+v, expected it to be damaged and on another node than %s", layout.Fragments[0], leaving.id)
		}
		leaving.stop()
		c.requireRange(holder, layout, 0, data[:disk.DamageUnit])
		c.requireRange(holder, layout, 2*disk.DamageUnit, data[2*disk.DamageUnit:layout.CellSize])
		if err := holder.Read(t.Context(), layout, disk.DamageUnit, make([]byte, 1)); !errors.Is(err, ErrUnavailable) {
			t.Errorf("the read of the lost block returned %v, expected ErrUnavailable", err)
		}
	})
}

func TestDecodablePackIsReencodedIfItsDamagedFragmentsCannotMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, data := startCluster(t, 6, 6), newData(1<<20)
		layout := c.writePack(data, pack.FullStrength)
		for index := range 3 {
			c.damageBlock(layout, index, index)
			c.members.Leaving = append(c.members.Leaving, c.getHolder(layout, index).id)
		}
		for _, n := range c.nodes {
			n.SetMembers(c.members)
		}
		layout = c.repairPack(layout, (*View).PlanRepair)
		c.requireCode(layout, replicationCode, 0)
		c.requireRange(c.nodes[0], layout, 0, data)
	})
}

func TestSalvagedFragmentBesideAReturningDiskIsNotFullStrength(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 4, 4)
		layout := c.writePack(newData(1<<20), pack.FullStrength)
		for index := 1; index < 4; index++ {
			holder := c.getHolder(layout, index)
			_, err := holder.options.Disks.Open("/second", true)
			require.NoError(t, errors.Join(err, holder.fs.Rename("/packs", "/unmounted")))
		}
		c.members.Leaving = append(c.members.Leaving, c.getHolder(layout, 0).id)
		c.nodes[0].SetMembers(c.members)
		waitForReports()
		if layout = c.repairPack(layout, (*View).PlanRepair); layout.IsComplete() {
			t.Errorf("the layout is complete although a node has two of the fragments %+v", layout.Fragments)
		}
	})
}

func TestRepairReadsEachSourceOnce(t *testing.T) {
	const columnCount = 2
	for _, nodeCount := range []int{10, 11} { // Without a spare node, the pack is encoded anew.
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t, nodeCount, nodeCount)
			layout := c.writePack(newData(7*columnCount*backgroundColumnSize), pack.FullStrength)
			lost := c.getHolder(layout, 0)
			if lost == c.nodes[0] {
				lost = c.getHolder(layout, 1)
			}
			lost.stop()
			time.Sleep(2 * testRepairDelay)
			countReads := func() (count int64) {
				for _, n := range c.nodes {
					count += n.readCount.Swap(0)
				}
				return count
			}
			countReads()
			c.repairPack(layout, (*View).PlanRepair)
			if count := countReads(); count != columnCount*int64(layout.DataCount) {
				t.Errorf("the repair on %d nodes took %d reads, expected %d", nodeCount, count, columnCount*layout.DataCount)
			}
		})
	}
}

func TestBalancerMovesAFragmentToAnEmptyDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, data := startCluster(t, 4, 4), newData(1000)
		setUsedPercents := func(percents ...uint64) {
			for index, percent := range percents {
				c.nodes[index].setUsedPercent(percent)
			}
			waitForReports()
		}
		setUsedPercents(50, 50, 50, 100)
		layout := c.writePack(data, pack.FullStrength)
		setUsedPercents(50, 52, 50, 47)
		c.requireNoPlan(layout, (*View).PlanMove)
		setUsedPercents(50, 52, 50, 0)
		layout = c.repairPack(layout, (*View).PlanMove)
		c.requireCode(layout, replicationCode, 0)
		c.requireNoPlan(layout, (*View).PlanMove)
		c.requireRange(c.nodes[3], layout, 0, data)
		if source, target := c.nodes[1].countFiles(), c.nodes[3].countFiles(); source != 0 || target != 1 {
			t.Errorf("the fullest disk has %d files and the empty one %d, expected 0 and 1", source, target)
		}
	})
}
