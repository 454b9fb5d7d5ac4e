package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/chaos"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

func failConfigurationWrite(operation errorfs.Op) error {
	if operation.Kind == errorfs.OpFileWrite && (strings.Contains(operation.Path, "configuration.json") || strings.Contains(operation.Path, "successor.json")) {
		return errors.Join(syscall.ENOSPC, errorfs.ErrInjected)
	}
	return nil
}

func TestControlCommandsSucceedWhileTheLeaderHasNoSpace(t *testing.T) {
	for _, fullNodeCount := range []int{1, 3} {
		t.Run(fmt.Sprint(fullNodeCount), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				d := startDeployment(t, layout{nodeCount: 3, shardCount: 1, repairDelay: control.DefaultRepairDelay})
				time.Sleep(pastLease)
				machines := d.listMachines(topology.ClusterA)[:fullNodeCount]
				checkLeader := func(*admin.Status) error {
					inventory, err := d.operator.GetInventory(newRecoveryContext(t), machines[0].id)
					if err == nil && !inventory.Statuses[multiraft.ControlGroup].IsLeader {
						return fmt.Errorf("node %s does not lead the control group", machines[0].id)
					}
					return err
				}
				require.NoError(t, d.waitForStatus(checkLeader))
				for _, m := range machines {
					m.process.trap.Store(new(failConfigurationWrite))
				}
				for _, name := range []string{"uploader", "downloader"} {
					if _, err := d.operator.CreateUser(newRecoveryContext(t), name, nil); err != nil {
						t.Errorf("create user %s: %v", name, err)
					}
				}
				for _, m := range machines {
					m.process.trap.Store(nil)
				}
				if fullNodeCount == 1 { // Otherwise the primary may have changed.
					require.NoError(t, d.waitForStatus(checkLeader))
				}
				require.NoError(t, d.waitUntilReplicated())
			})
		})
	}
}

func TestNodeWithoutSpaceForItsConfigurationKeepsRunning(t *testing.T) {
	// One full node loses its leaderships, and a full cluster the primary role.
	for fullNodeCount, expectedPrimary := range map[int]topology.Site{1: topology.ClusterA, 3: topology.ClusterB} {
		t.Run(fmt.Sprint(fullNodeCount), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				d := startDeployment(t, layout{nodeCount: 3, shardCount: 1, repairDelay: control.DefaultRepairDelay})
				time.Sleep(pastLease)
				require.Value(d.operator.Submit(newRecoveryContext(t), control.ChangeSettings{AutomaticFailover: new(true)}))
				machines := d.listMachines(topology.ClusterA)[:fullNodeCount]
				for _, m := range machines {
					m.process.trap.Store(new(failConfigurationWrite))
				}
				require.Value(d.operator.CreateUser(newRecoveryContext(t), "uploader", nil))
				time.Sleep(time.Minute)
				if primary := d.findPrimary(); primary != expectedPrimary {
					t.Errorf("the primary is %s, expected %s", primary, expectedPrimary)
				}
				if fullNodeCount == 1 {
					require.NoError(t, d.waitForStatus(func(*admin.Status) error {
						for _, m := range d.listMachines(topology.ClusterA)[1:] {
							if require.Value(d.operator.GetInventory(newRecoveryContext(t), m.id)).Statuses[0].IsLeader {
								return nil
							}
						}
						return errors.New("no node with space leads shard 0")
					}))
				}
				d.restoreSpace(machines)
			})
		})
	}
}

func TestNodeWithoutSpaceJoinsAForcedFailoverOnceItHasSpace(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, layout{nodeCount: 3, shardCount: 1, repairDelay: control.DefaultRepairDelay})
		time.Sleep(pastLease)
		for _, m := range slices.Concat(d.listMachines(topology.ClusterA), d.listMachines(topology.Witness)) {
			m.stop(100)
		}
		d.forceFailover(topology.ClusterB)
		heal := d.cutRoutes(route.isBetweenSites)
		d.startStoppedMachines()
		machines := d.listMachines(topology.ClusterA)[:1]
		machines[0].process.trap.Store(new(failConfigurationWrite))
		heal()
		time.Sleep(30 * time.Second)
		d.restoreSpace(machines)
	})
}

func TestForcedFailoverSucceedsAsTheFirstChangeOnAFullDisk(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, layout{nodeCount: 3, shardCount: 1, repairDelay: control.DefaultRepairDelay})
		time.Sleep(pastLease)
		require.NoError(t, d.waitUntilReplicated())
		d.stopSites(topology.ClusterA, topology.Witness)
		time.Sleep(pastLease) // No earlier Configuration is still in transit when the disk fills.
		machines := d.listMachines(topology.ClusterB)[1:2]
		machines[0].process.trap.Store(new(failConfigurationWrite))
		_, err := d.newOperator(d.config.GetNodes()).ForceFailover(newRecoveryContext(t), topology.ClusterB, operator.ForkOptions{})
		require.NoError(t, err)
		d.startStoppedMachines()
		d.restoreSpace(machines)
	})
}

func TestForcedFailoverChangesNothingIfEveryDiskIsFull(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, layout{nodeCount: 3, shardCount: 1, repairDelay: control.DefaultRepairDelay})
		time.Sleep(pastLease)
		require.NoError(t, d.waitUntilReplicated())
		d.stopSites(topology.ClusterA, topology.Witness)
		time.Sleep(pastLease)
		for _, m := range d.listMachines(topology.ClusterB) {
			m.process.trap.Store(new(failConfigurationWrite))
		}
		if _, err := d.newOperator(d.config.GetNodes()).ForceFailover(newRecoveryContext(t), topology.ClusterB, operator.ForkOptions{}); !errors.Is(err, operator.ErrNoConfigurationSpace) {
			t.Errorf("ForceFailover returned %v, expected %v", err, operator.ErrNoConfigurationSpace)
		}
		for _, m := range d.listMachines(topology.ClusterB) {
			m.process.trap.Store(nil)
		}
		d.forceFailover(topology.ClusterB)
		if generation := require.Value(d.operator.Refresh(newRecoveryContext(t))).GetGeneration(); generation != 1 {
			t.Errorf("the generation is %d, expected 1", generation)
		}
	})
}

// exhaustConfigurationSpace changes the Configuration, and returns when machines have lacked space for it for 25 s.
func (d *deployment) exhaustConfigurationSpace(machines ...*machine) {
	for _, m := range machines {
		m.process.trap.Store(new(failConfigurationWrite))
	}
	require.Value(d.operator.CreateUser(newRecoveryContext(d.t), "uploader", nil))
	time.Sleep(25 * time.Second)
}

func TestNodeWithoutSpaceForItsConfigurationCountsAsDown(t *testing.T) {
	const a, b = topology.ClusterA, topology.ClusterB
	for name, test := range map[string]struct {
		shape layout
		run   func(*testing.T, *deployment)
	}{
		"forced failover": {layout{nodeCount: 3, shardCount: 1}, func(_ *testing.T, d *deployment) {
			d.exhaustConfigurationSpace(d.listMachines(b)[1])
			d.stopSites(a, topology.Witness)
			d.forceFailover(b)
			d.startStoppedMachines()
			d.restoreSpace(d.listMachines(b)[1:2])
		}},
		"automatic failover": {layout{nodeCount: 6, domainCount: 3, shardCount: 6, hasAutomaticFailover: true}, func(t *testing.T, d *deployment) {
			d.exhaustConfigurationSpace(d.listMachines(b)[2], d.listMachines(b)[5]) // They share a failure domain.
			d.stopSites(a)
			require.NoError(t, d.waitForStatus(func(status *admin.Status) error {
				if status.Primary != b {
					return fmt.Errorf("the primary is %s, expected %s", status.Primary, b)
				}
				return nil
			}))
		}},
		"upload": {layout{nodeCount: 3, shardCount: 1}, func(t *testing.T, d *deployment) {
			driver, m := d.newDriver(func(history.Value) int { return 100 }), d.listMachines(a)[1]
			m.setAvailableBytes(0)
			d.exhaustConfigurationSpace(m)
			require.NoError(t, d.waitForStatus(func(*admin.Status) error {
				if operation := driver.Execute(workload.Request{Kind: history.Put, Cluster: a}); !operation.IsAcknowledgedWrite() {
					return fmt.Errorf("the primary failed a write: %v", &operation)
				}
				return nil
			}))
		}},
		"removal": {layout{nodeCount: 4, shardCount: 1}, func(t *testing.T, d *deployment) {
			m := d.listMachines(a)[3]
			d.exhaustConfigurationSpace(m)
			_, err := d.operator.WaitUntilNodesEvacuated(newRecoveryContext(t), d.beginRemoval(m), false)
			require.NoError(t, err)
		}},
		"shutdown": {layout{nodeCount: 3, shardCount: 1}, func(t *testing.T, d *deployment) {
			m := d.listMachines(a)[1]
			d.exhaustConfigurationSpace(m)
			require.NoError(t, m.process.node.Shutdown(newRecoveryContext(t)))
			if isClosed(m.process.failed) {
				t.Errorf("node %s reported a fatal error during its shutdown", m.id)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				test.shape.repairDelay = control.DefaultRepairDelay
				d := startDeployment(t, test.shape)
				time.Sleep(pastLease)
				require.NoError(t, d.waitUntilReplicated())
				test.run(t, d)
			})
		})
	}
}

// restoreSpace requires that machines are running, ends their lack of space, and waits until they have the latest Configuration.
func (d *deployment) restoreSpace(machines []*machine) {
	d.t.Helper()
	revision := require.Value(d.operator.Refresh(newRecoveryContext(d.t))).Revision
	for _, m := range machines {
		if isClosed(m.process.failed) {
			d.t.Fatalf("node %s stopped because its disk was full", m.id)
		}
		m.process.trap.Store(nil)
	}
	require.NoError(d.t, d.waitForStatus(func(status *admin.Status) error {
		for _, m := range machines {
			o := d.newOperator(d.config.GetNodes())
			o.Exchange(newRecoveryContext(d.t), []topology.NodeID{m.id}, nil)
			if actual := o.GetConfiguration().Revision; actual < revision {
				return fmt.Errorf("node %s has revision %d, expected at least %d", m.id, actual, revision)
			}
		}
		return chaos.CheckReplicated(status)
	}))
}
