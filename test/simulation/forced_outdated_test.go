package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func (d *deployment) stopSites(sites ...topology.Site) {
	for _, site := range sites {
		for _, m := range d.listMachines(site) {
			m.stop(0)
		}
	}
}

func TestClusterThatHasLostEveryLogCannotBeForced(t *testing.T) {
	const a, b = topology.ClusterA, topology.ClusterB
	for name, loseLogs := range map[string]func(bucketFixture){
		"empty disks beside the witness": func(f bucketFixture) {
			wipeMachines(f.listMachines(b))
			f.stopSites(a)
			f.restartMachines(b, f.copyDisks(b))
		},
		"old disks beside the witness": func(f bucketFixture) {
			old := f.copyDisks(b)
			f.putResource("late", "", "content")
			time.Sleep(pastLease)
			f.stopSites(b)
			require.Value(f.operator.Submit(f.t.Context(), control.ChangeSettings{RepairDelay: new(shortRepairDelay)}))
			require.Value(f.operator.WaitUntil(newRecoveryContext(f.t), func(c *control.Configuration) bool {
				return len(control.SubtractNodes(c.ListPossibleVoters(), c.ListNodeIDs(a, topology.Witness))) == 0
			}))
			f.stopSites(a)
			f.restartMachines(b, old)
		},
		"empty disks that have run beside the primary": func(f bucketFixture) {
			wipeMachines(f.listMachines(b))
			f.restartMachines(b, f.copyDisks(b))
			f.stopSites(a, topology.Witness)
			f.restartMachines(b, f.copyDisks(b))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runBucketTest(t, func(f bucketFixture) {
				f.putResource("key", "", "content")
				time.Sleep(pastLease)
				loseLogs(f)
				if err := f.forceStandbyWithFile(f.config.GetNodes()); !errors.Is(err, operator.ErrOutdatedLogs) {
					f.t.Errorf("the forced failover returned %v, expected %v", err, operator.ErrOutdatedLogs)
				}
			})
		})
	}
}
