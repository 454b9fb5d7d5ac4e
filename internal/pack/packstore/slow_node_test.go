package packstore

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/tools/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestSlowNodeIsUsedOnlyWhenTheOthersDoNotSuffice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, data := startCluster(t, 5, 5), newData(1<<20)
		layout, user, slow := c.writePack(data, pack.FullRedundancy), c.nodes[0], c.nodes[1]
		c.members.Slow = []topology.NodeID{slow.id}
		user.SetMembers(c.members)

		later := c.writePack(data, pack.FullRedundancy)
		if slices.ContainsFunc(later.Fragments, func(fragment pack.Fragment) bool { return fragment.Disk.GetNode() == slow.id }) {
			t.Errorf("%s got one of the new fragments %+v", slow.id, later.Fragments)
		}
		c.nodes[4].stop()
		for range 10 {
			c.requireRange(user, layout, 0, data)
		}
		if count := slow.readCount.Load(); count > 0 {
			t.Errorf("%s served %d reads, expected none", slow.id, count)
		}
		c.nodes[3].stop()
		c.requireRange(user, layout, 0, data)
	})
}

func TestCongestedNodesGetFragmentsFromTheOtherClusterOnlyIfTheCodeNeedsThem(t *testing.T) {
	for nodeCount, expectedCount := range map[int]int{5: 2, 15: 0} {
		synctest.Test(t, func(t *testing.T) {
			c, data := startCluster(t, nodeCount, 5), newData(8<<20)
			leader, congested := c.nodes[0], []topology.NodeID{c.nodes[1].id, c.nodes[nodeCount-1].id}
			leader.options.Scheduler.ObserveRequest(leader.id.GetSite(), admission.RequestWrite, time.Millisecond)
			go leader.options.Scheduler.RunReports(t.Context(), leader.id.GetSite(), func(context.Context, topology.Site, admission.Report) (admission.Grant, error) {
				return admission.Grant{CongestedNodes: congested}, nil
			})
			waitForReports()
			for range 4 {
				targets := require.Value(leader.SelectTargets(int64(len(data))))
				layout, count := require.Value(leader.WriteRemote(t.Context(), c.reserveID(), data, targets)), 0
				for _, fragment := range layout.Fragments {
					if slices.Contains(congested, fragment.Disk.GetNode()) {
						count++
					}
				}
				if count != expectedCount || slices.Contains(congested, targets.Relay) {
					t.Errorf("%v of %d nodes got %d fragments and the relay is %s, expected %d and another relay", congested, nodeCount, count, targets.Relay, expectedCount)
				}
			}
		})
	}
}

func TestSlowNodeDoesNotNarrowTheCodeOfALargePack(t *testing.T) {
	for nodeCount, expected := range map[int]code{5: {3, 2}, 11: {7, 3}} {
		synctest.Test(t, func(t *testing.T) {
			c, data := startCluster(t, nodeCount, nodeCount), newData(2*maxNarrowedPackSize)
			user, slow := c.nodes[0], c.nodes[1]
			c.members.Slow = []topology.NodeID{slow.id}
			user.SetMembers(c.members)

			layout := c.writePack(data, pack.FullRedundancy)
			c.requireCode(layout, expected, 0)
			if hasFragment := slow.countFiles() > 0; hasFragment != (nodeCount == expected.getFragmentCount()) {
				t.Errorf("the slow node of %d has a fragment: %t", nodeCount, hasFragment)
			}
			require.NoError(t, user.Read(admission.WithClass(t.Context(), admission.ClassMaintenance), layout, 0, data))
			if count := user.GetStatistics().DecodedReads; count > 0 {
				t.Errorf("a background read decoded %d ranges, expected none", count)
			}
		})
	}
}

func TestAvoidingCongestedNodesLeavesThreeQuartersOfEachDomain(t *testing.T) {
	view, congested := new(View), []topology.NodeID{2, 3, 4, 5}
	for id := range topology.NodeID(8) {
		view.nodes = append(view.nodes, nodeView{id: id + 1, domain: "rack", availableBytes: 1, isSlow: id == 0})
	}
	if avoided := view.selectAvoidedNodes(congested); !slices.Equal(avoided, congested[3:]) {
		t.Errorf("%v are avoided beside one slow node of 8, expected only %v", avoided, congested[3:])
	}
}
