package simulation

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// A block snapshot without --restored looks like a power loss, so these tests check what happens once newer state returns.

// loadControlState reads the Configuration that m has stored in directory, which is relative to its data directory.
func (m *machine) loadControlState(directory string) *control.Configuration {
	return require.Value(control.NewConfigurationStore(m.openDataFiles(m.disk), m.getPath(directory)).LoadConfiguration())
}

func TestReturningNodeKeepsAndReportsTheControlStateThatSnapshotsLost(t *testing.T) {
	for name, extraRevisionCount := range map[string]uint64{"equal revision": 0, "passed revision": 3} {
		t.Run(name, func(t *testing.T) {
			runWithNonVoters(t, func(f bucketFixture) {
				voters, others := f.rollBackVoters()
				for _, m := range others {
					m.stop(0)
				}
				returning, lostRevision := others[0], others[0].loadControlState("").Revision
				for _, m := range voters {
					m.start()
				}
				time.Sleep(2 * pastLease)
				f.operator = f.newOperator(f.config.GetNodes())
				current := require.Value(f.operator.Submit(f.t.Context(), control.CreateUser{Name: "since", Key: control.GenerateAccessKey()}))
				for current.Revision < lostRevision+extraRevisionCount {
					current = require.Value(f.operator.Submit(f.t.Context(), control.AdvanceRevision{}))
				}
				if current.Revision != lostRevision+extraRevisionCount {
					f.t.Fatalf("the revision is %d, expected %d", current.Revision, lostRevision+extraRevisionCount)
				}

				returning.start()
				time.Sleep(pastLease)
				returning.stop(0)
				if adopted := returning.loadControlState(""); adopted.GetBucket("late") != nil || adopted.FindUser("since") == nil {
					f.t.Errorf("%s has a catalog at revision %d that differs from the group's", returning.id, adopted.Revision)
				}
				returning.start()
				f.waitForProblem(problem.ControlChangesLost, true)
				status := require.Value(f.admin.GetStatus(f.t.Context()))
				index := slices.IndexFunc(status.Nodes, func(node admin.NodeStatus) bool { return node.ID == returning.id })
				kept := status.Nodes[index].LostControlStates
				if len(kept) != 1 || returning.loadControlState(kept[0]).GetBucket("late") == nil {
					f.t.Fatalf("%s keeps %v, expected one state with the bucket \"late\"", returning.id, kept)
				}
				require.NoError(f.t, returning.disk.RemoveAll(returning.getPath(kept[0])))
				f.waitForProblem(problem.ControlChangesLost, false)
			})
		})
	}
}

func TestReturningDiskIsReportedAfterItsEpochDrainedFromSnapshots(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		old, current := f.forceWithoutWatermarks()
		f.restartMachines(topology.ClusterA, old)
		require.NoError(f.t, f.waitUntilDrained())
		f.requireObjectStatus("late", http.StatusNotFound, "the object that the snapshots lack")

		returning := f.listMachines(topology.ClusterA)[2]
		returning.stop(0)
		returning.disk = current[returning]
		returning.start()
		require.NoError(f.t, f.waitForStatus(func(status *admin.Status) error {
			isReport := func(found problem.Problem) bool {
				return (found.Kind == problem.WritesLost || found.Kind == problem.DisksOutdated) && slices.Contains(found.Nodes, returning.id)
			}
			if !slices.ContainsFunc(status.Problems, isReport) {
				return fmt.Errorf("the problems are %+v, expected one that names %s", status.Problems, returning.id)
			}
			return nil
		}))
	})
}
