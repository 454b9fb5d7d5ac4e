package simulation

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

func newRecoveryContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), recoveryTimeout)
	t.Cleanup(cancel)
	return ctx
}

// forceFailover uses a new Operator which, like a new command, knows only what the running nodes know.
func (d *deployment) forceFailover(site topology.Site) {
	d.forceFailoverWithOptions(site, operator.ForkOptions{})
}

func (d *deployment) forceFailoverWithOptions(site topology.Site, options operator.ForkOptions) {
	require.NoError(d.t, runAcceptingState(options, func(options operator.ForkOptions) error {
		_, err := operator.New(d.operatorTransport, d.config.GetNodes()).ForceFailover(newRecoveryContext(d.t), site, options)
		return err
	}))
}

// runAcceptingState calls run, and again with the date of the control state if run asks for that.
func runAcceptingState(options operator.ForkOptions, run func(operator.ForkOptions) error) error {
	err := run(options)
	if refusal, isRefusal := errors.AsType[*operator.StateNotAcceptedError](err); isRefusal {
		options.AcceptedStateDate = &refusal.Date
		return run(options)
	}
	return err
}

func TestSeededForcedFailoverPastUnknownEpochs(t *testing.T) {
	runSeeds(t, max(1, *seedCount/3), func(t *testing.T, shape layout, random *rand.Rand) {
		const a, b = topology.ClusterA, topology.ClusterB
		i := &injector{deployment: startDeployment(t, shape), shape: shape, random: random}
		driver := i.newDriver(drawBodySize)
		stopClients := startClients(driver, random)
		defer stopClients()
		i.sleepRandomly()
		heal := i.isolate(i.listMachines(a))
		_, err := i.operator.Failover(newRecoveryContext(t), b)
		require.NoError(t, err)
		time.Sleep(time.Second)

		stopped := slices.Concat(i.listMachines(b), i.listMachines(topology.Witness))
		for _, m := range stopped {
			m.stop(i.drawKeptPercent())
		}
		i.forceFailover(a)
		healLink := i.cutRoutes(func(r route) bool {
			return (r.from.GetSite() == b && r.to.GetSite() == a) || (r.from.GetSite() == a && r.to.GetSite() == b)
		})
		heal()
		for _, m := range slices.Backward(stopped) {
			m.start()
			i.sleepUpTo(time.Second)
		}
		time.Sleep(pastLease)
		status, err := i.admin.GetStatus(newRecoveryContext(t))
		require.NoError(t, err)
		if !slices.ContainsFunc(status.UndrainedEpochs, func(epoch object.Epoch) bool { return topology.GetOwner(epoch) == b }) {
			t.Errorf("the epochs are %+v although cluster b has not shipped", status.Epochs)
		}
		healLink()
		i.sleepRandomly()
		stopClients()
		i.checkHistory(driver)
	})
}

func TestForcedFailoversOfBothClustersEndInOneControlGroup(t *testing.T) {
	for _, first := range topology.Clusters {
		t.Run("first="+first.String(), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				d := startDeployment(t, layout{nodeCount: 3, shardCount: 1, repairDelay: control.DefaultRepairDelay})
				driver := d.newDriver(drawBodySize)
				for key, site := range []topology.Site{first, first.GetPeer()} {
					for _, m := range d.machines {
						m.stop(0)
					}
					for _, m := range d.listMachines(site) {
						m.start()
					}
					d.forceFailover(site)
					driver.CloseIdleConnections()
					if operation := driver.Execute(workload.Request{Kind: history.Put, Key: uint32(1 + key), Cluster: site}); !operation.IsAcknowledgedWrite() {
						t.Fatalf("the forced primary failed a write: %v", &operation)
					}
				}
				for _, m := range slices.Concat(d.listMachines(first), d.listMachines(topology.Witness)) {
					m.start()
				}
				require.NoError(t, d.readFinalState(driver))
				for key, site := range []topology.Site{first.GetPeer(), first} {
					if operation := driver.Execute(workload.Request{Kind: history.Get, Key: uint32(1 + key), Cluster: site}); operation.Outcome != history.Succeeded {
						t.Errorf("an acknowledged write is missing: %v", &operation)
					}
				}
			})
		})
	}
}

// destroyQuorums gives two or more nodes of site an empty disk or their disk from backups.
func (i *injector) destroyQuorums(site topology.Site, backups map[*machine]*vfs.MemFS) {
	machines := i.listMachines(site)
	i.random.Shuffle(len(machines), func(x, y int) { machines[x], machines[y] = machines[y], machines[x] })
	machines = machines[:2+i.random.IntN(len(machines)-1)]
	for _, m := range machines {
		m.stop(0)
		if m.disk = backups[m]; i.random.IntN(2) == 0 {
			m.disk = vfs.NewCrashableMem()
		}
		i.logEvent("destroy the disk of %s; it has a backup: %t", m.id, m.disk == backups[m])
	}
	for _, m := range machines {
		m.start()
	}
}

// restoreShards repeats the operator's command until every shard of site serves. A node crashes meanwhile.
func (i *injector) restoreShards(site topology.Site, writeOff bool) {
	const maxAttemptCount = 4
	for attempt := range maxAttemptCount {
		restored, err := i.operator.RestoreShards(newRecoveryContext(i.t), site, nil, writeOff)
		require.NoError(i.t, err)
		if attempt == 0 {
			i.sleepUpTo(2 * time.Second >> i.random.IntN(8))
			i.restart(i.drawMachines(2))
		}
		_, err = i.operator.WaitUntilRestored(newRecoveryContext(i.t), site)
		i.logEvent("the restore of shards %v returned %v", restored, err)
		if err == nil {
			return
		}
	}
	i.t.Fatalf("cluster %s is not restored after %d attempts", site, maxAttemptCount)
}

// TestSeededShardRestore destroys no unshipped write, so the history must show no loss.
func TestSeededShardRestore(t *testing.T) {
	runSeeds(t, max(1, *seedCount/3), func(t *testing.T, shape layout, random *rand.Rand) {
		i := &injector{deployment: startDeployment(t, shape), shape: shape, random: random}
		driver := i.newDriver(drawBodySize)
		stopClients := startClients(driver, random)
		defer func() { stopClients() }()
		site, backups := topology.Clusters[random.IntN(2)], map[*machine]*vfs.MemFS{}
		for _, m := range i.listMachines(site) {
			i.sleepUpTo(2 * time.Second)
			backups[m] = m.disk.CrashClone(vfs.CrashCloneCfg{})
		}
		time.Sleep(pastLease) // The nodes report later watermarks, and tombstones are collected.

		isPrimary := site == topology.ClusterA
		if isPrimary {
			stopClients()
			time.Sleep(pastLease)
		}
		i.destroyQuorums(site, backups)
		if isPrimary {
			stopClients = startClients(driver, random)
		}
		i.restoreShards(site, isPrimary)
		i.sleepRandomly()
		stopClients()
		i.checkHistory(driver)
	})
}

func TestRestoreOfBothClustersKeepsTheSurvivorsUnshippedWrites(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, layout{nodeCount: 3, shardCount: 1, repairDelay: control.DefaultRepairDelay})
		driver := d.newDriver(drawBodySize)
		heal := d.cutRoutes(func(r route) bool {
			return r.from.GetSite() == topology.ClusterA && r.to.GetSite() == topology.ClusterB
		})
		for key := range uint32(20) {
			if operation := driver.Execute(workload.Request{Kind: history.Put, Key: key, Cluster: topology.ClusterA}); !operation.IsAcknowledgedWrite() {
				t.Fatalf("the primary failed a write: %v", &operation)
			}
		}
		for _, site := range []topology.Site{topology.ClusterB, topology.ClusterA} {
			time.Sleep(pastLease)
			wiped := d.listMachines(site)[1:]
			for _, m := range wiped {
				m.stop(0)
				m.disk = vfs.NewCrashableMem()
			}
			for _, m := range wiped {
				m.start()
			}
			time.Sleep(pastLease)
			if restored, err := d.operator.RestoreShards(newRecoveryContext(t), site, nil, true); err != nil || len(restored) != 1 {
				t.Fatalf("the restore of cluster %s returned shards %v and %v, expected one shard", site, restored, err)
			}
		}
		heal()
		for _, site := range topology.Clusters {
			_, err := d.operator.WaitUntilRestored(newRecoveryContext(t), site)
			require.NoError(t, err)
		}
		d.checkHistory(driver)
	})
}

func TestRestoreIncludesShardWhoseLeaderHasYetToStepDown(t *testing.T) {
	for survivor := range 3 { // One of them is the leader.
		synctest.Test(t, func(t *testing.T) {
			d := startDeployment(t, layout{nodeCount: 3, shardCount: 1, repairDelay: control.DefaultRepairDelay})
			time.Sleep(pastLease)
			wiped := slices.Delete(d.listMachines(topology.ClusterB), survivor, survivor+1)
			for _, m := range wiped {
				m.stop(0)
				m.disk = vfs.NewCrashableMem()
			}
			// The leader would step down at its first contact with an empty follower.
			time.AfterFunc(3*time.Second, d.cutRoutes(func(r route) bool {
				return r.from.GetSite() == topology.ClusterB && r.to.GetSite() == topology.ClusterB
			}))
			for _, m := range wiped {
				m.start()
			}
			if restored, err := d.operator.RestoreShards(newRecoveryContext(t), topology.ClusterB, nil, false); err != nil || len(restored) != 1 {
				t.Errorf("with survivor %d, the restored shards are %v (error %v), expected shard 0", survivor, restored, err)
			}
		})
	}
}

func TestRestoredShardServesOnlyOnceItHasItsBodies(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, layout{nodeCount: 3, shardCount: 1, repairDelay: control.DefaultRepairDelay})
		p := packTest{d, d.newDriver(func(history.Value) int { return object.ChunkSize + 1 }), d.listMachines(topology.ClusterA)}
		p.expectSuccess(history.Put, 1)
		time.Sleep(pastLease)
		for _, m := range p.nodes[1:] {
			m.stop(0)
			m.disk = vfs.NewCrashableMem()
		}
		for _, path := range p.nodes[0].listFragmentFiles() {
			require.NoError(t, p.nodes[0].disk.Remove(path))
		}
		for _, m := range p.nodes[1:] {
			m.start()
		}
		time.Sleep(pastLease)
		_, err := d.operator.RestoreShards(newRecoveryContext(t), topology.ClusterA, nil, true)
		require.NoError(t, err)
		_, err = d.operator.WaitUntilRestored(newRecoveryContext(t), topology.ClusterA)
		require.NoError(t, err)
		d.cutRoutes(isBetweenClusters)
		p.driver.CloseIdleConnections()
		p.expectSuccess(history.Get, 1)
	})
}
