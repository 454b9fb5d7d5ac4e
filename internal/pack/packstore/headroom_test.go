package packstore

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/pack"
)

func (c *testCluster) setUsedPercent(percent uint64) {
	for _, n := range c.nodes {
		n.setUsedPercent(percent)
	}
	waitForReports()
}

func TestRepairLeavesATenthOfEachDiskToUploads(t *testing.T) {
	for _, nodeCount := range []int{4, 7} { // Four nodes need a narrower code, and seven have a spare node.
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, nodeCount, nodeCount)
				c.setUsedPercent(50)
				layout, lostIndex := c.writePack(newData(300<<10), pack.FullStrength), 0
				if c.getHolder(layout, lostIndex) == c.nodes[0] {
					lostIndex++
				}
				c.getHolder(layout, lostIndex).stop()
				waitForReports()
				time.Sleep(testRepairDelay)
				outdatedPlan, _ := c.nodes[0].GetView().PlanRepair(layout)

				c.setUsedPercent(89)
				if _, err := c.nodes[0].Repair(t.Context(), layout, outdatedPlan, c.reserveID().Number); err == nil {
					t.Errorf("Repair with an outdated plan = %v, expected a refusal", err)
				}
				c.requireNoPlan(layout, (*View).PlanRepair)
				uploaded := c.writePack(newData(300<<10), pack.FullStrength)
				uploaded.Fragments[0].IsDamaged = true // Its replacement takes no further space.
				c.repairPack(uploaded, (*View).PlanRepair)

				c.setUsedPercent(87)
				c.requireCode(c.repairPack(layout, (*View).PlanRepair), map[int]code{4: {1, 2}, 7: {2, 2}}[nodeCount], 0)
			})
		})
	}
}
