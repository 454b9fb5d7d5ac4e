package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

// packTest is a deployment in which every upload becomes a pack of its own.
type packTest struct {
	*deployment
	driver *workload.Driver
	nodes  []*machine // Of cluster a.
}

func isBetweenClusters(r route) bool {
	return r.from.GetSite() != topology.Witness && r.to.GetSite() == r.from.GetSite().GetPeer()
}

// runPackTest cuts the link between the clusters, so that no body can be healed from cluster b.
func runPackTest(t *testing.T, shape layout, run func(*testing.T, packTest)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		shape.shardCount, shape.repairDelay = 2, control.DefaultRepairDelay
		d := startDeployment(t, shape)
		driver := d.newDriver(func(history.Value) int { return object.ChunkSize + 1 })
		d.cutRoutes(isBetweenClusters)
		run(t, packTest{d, driver, d.listMachines(topology.ClusterA)})
	})
}

func (p packTest) expectSuccess(kind history.Kind, keys ...uint32) {
	p.t.Helper()
	for _, key := range keys {
		if operation := p.driver.Execute(workload.Request{Kind: kind, Key: key, Cluster: topology.ClusterA}); operation.Outcome != history.Succeeded {
			p.t.Errorf("a request for a packed body failed: %v", &operation)
		}
	}
}

// requireBodiesOn checks that the disks of one node of three hold every body.
func (p packTest) requireBodiesOn(holder *machine, keys ...uint32) {
	p.t.Helper()
	for _, m := range p.nodes {
		if m != holder {
			m.failPackDisk(m.listPackDirectories()[0])
		}
	}
	p.expectSuccess(history.Get, keys...)
}

func (p packTest) waitForFragmentCount(m *machine, expected int) {
	p.t.Helper()
	require.NoError(p.t, p.waitForStatus(func(*admin.Status) error {
		if paths := m.listFragmentFiles(); len(paths) != expected {
			return fmt.Errorf("node %s has the fragments %v, expected %d", m.id, paths, expected)
		}
		return nil
	}))
}

func (d *deployment) waitForPacks(site topology.Site, isExpected func(*admin.PackStatus) bool) {
	d.t.Helper()
	require.NoError(d.t, d.waitForStatus(func(status *admin.Status) error {
		if packs := status.Clusters[site].Packs; packs == nil || !isExpected(packs) {
			return fmt.Errorf("the packs of cluster %s are %+v", site, packs)
		}
		return nil
	}))
}

func TestAcknowledgedPackSurvivesPowerLoss(t *testing.T) {
	runPackTest(t, layout{nodeCount: 3}, func(_ *testing.T, p packTest) {
		p.expectSuccess(history.Put, 1)
		for _, m := range p.nodes {
			m.process.crash(0)
		}
		for _, m := range p.nodes {
			m.stop(0)
			m.start()
		}
		time.Sleep(pastLease)
		p.driver.CloseIdleConnections()
		p.expectSuccess(history.Get, 1)
	})
}

func TestFragmentIsNoOrphanWhileItsCommitIsInFlight(t *testing.T) {
	runPackTest(t, layout{nodeCount: 3}, func(_ *testing.T, p packTest) {
		for _, m := range p.nodes[1:] { // The first node's fragment waits for a second one.
			m.process.trap.Store(new(func(operation errorfs.Op) error {
				if isFragmentSync(operation) {
					time.Sleep(3 * time.Second)
				}
				return nil
			}))
		}
		keys := []uint32{1, 2, 3, 4, 5, 6}
		var uploads sync.WaitGroup
		for _, key := range keys { // Some commit is in flight throughout a cycle of the collector.
			uploads.Go(func() { p.expectSuccess(history.Put, key) })
			time.Sleep(2 * time.Second)
		}
		uploads.Wait()
		p.requireBodiesOn(p.nodes[0], keys...)
	})
}

func TestReturningNodeLosesItsOrphansAndGetsItsMissingFragments(t *testing.T) {
	runPackTest(t, layout{nodeCount: 3}, func(t *testing.T, p packTest) {
		p.expectSuccess(history.Put, 1, 2, 3)
		p.nodes[2].stop(0)
		time.Sleep(pastLease)
		p.expectSuccess(history.Delete, 1, 2, 3)
		p.expectSuccess(history.Put, 4)
		time.Sleep(time.Minute) // A read of deleted content may pause for this long.
		p.waitForFragmentCount(p.nodes[0], 1)
		p.waitForPacks(topology.ClusterA, func(packs *admin.PackStatus) bool { return !packs.IsAtFullStrength && packs.DegradedPacks == 1 })

		p.nodes[2].start()
		require.NoError(t, p.waitUntilReplicated())
		p.waitForFragmentCount(p.nodes[2], 1)
		p.requireBodiesOn(p.nodes[2], 4)
	})
}

func TestRolledBackAndCorruptFragmentsAreRebuilt(t *testing.T) {
	runPackTest(t, layout{nodeCount: 3}, func(t *testing.T, p packTest) {
		m := p.nodes[2]
		backup := m.disk.CrashClone(vfs.CrashCloneCfg{})
		p.expectSuccess(history.Put, 1, 2)
		m.stop(0)
		m.disk = backup
		m.start()
		require.NoError(t, p.waitUntilReplicated())
		if paths := m.listFragmentFiles(); len(paths) == 0 {
			t.Fatal("the status reports full strength although the rolled-back disk is empty")
		}
		p.damagePacks(m.corruptFragmentFiles)
		p.requireBodiesOn(m, 1, 2)
	})
}

func TestPackOfAnOutageIsReencodedAndLeavesARetiringDisk(t *testing.T) {
	runPackTest(t, layout{nodeCount: 4}, func(t *testing.T, p packTest) {
		time.Sleep(pastLease) // The control group lists the disks.
		m := p.nodes[3]
		m.stop(0)
		p.expectSuccess(history.Put, 1)
		m.start()
		p.waitForFragmentCount(m, 1)

		status, err := p.admin.GetStatus(t.Context())
		require.NoError(t, errors.Join(err, m.disk.MkdirAll("/added", 0o700)))
		ctx, retired := newRecoveryContext(t), listDiskIDs(status, m.id)[0]
		_, err = p.operator.AddDisk(ctx, m.id, "/added")
		require.NoError(t, errors.Join(err, p.operator.RetireDisk(ctx, retired)))
		_, err = p.operator.WaitUntilDiskRetired(ctx, retired, false)
		require.NoError(t, err)
		p.waitForFragmentCount(m, 0) // It counts only the configured disk.
		for _, other := range p.nodes[:2] {
			other.failPackDisk(other.listPackDirectories()[0])
		}
		p.expectSuccess(history.Get, 1)
	})
}

func TestNodeRemovalWaitsForItsFragments(t *testing.T) {
	runPackTest(t, layout{nodeCount: 4}, func(t *testing.T, p packTest) {
		p.expectSuccess(history.Put, 1, 2)
		leaving, failed := p.nodes[3], p.nodes[2]
		waitUntilRetired := func(timeout time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			_, err := p.operator.WaitUntil(ctx, func(c *control.Configuration) bool { return c.IsRetired(leaving.id) })
			return err
		}
		time.Sleep(pastLease)
		leaving.stop(0)
		failed.failPackDisk(failed.listPackDirectories()[0]) // Two disks can hold no code.
		require.NoError(t, p.operator.ChangeNodes(t.Context(), nil, []topology.NodeID{leaving.id}))
		if waitUntilRetired(15*time.Second) == nil {
			t.Fatal("the node was retired although its fragments could not be rebuilt")
		}
		failed.process.trap.Store(nil)
		require.NoError(t, waitUntilRetired(recoveryTimeout))
		p.nodes = p.nodes[:3]
		p.requireBodiesOn(failed, 1, 2)
	})
}

func TestNodeRemovalEndsDespiteALostPack(t *testing.T) {
	for _, isRunning := range []bool{false, true} {
		t.Run(fmt.Sprint("isRunning=", isRunning), func(t *testing.T) {
			runPackTest(t, layout{nodeCount: 4}, func(t *testing.T, p packTest) {
				_, err := p.operator.Submit(t.Context(), control.ChangeSettings{RepairDelay: new(shortRepairDelay)})
				p.expectSuccess(history.Put, 1)
				require.NoError(t, errors.Join(err, p.waitUntilReplicated()))
				time.Sleep(pastLease)
				leaving, staying := p.nodes[3], p.nodes[:3]
				for _, m := range staying {
					path := m.listFragmentFiles()[0]
					require.NoError(t, errors.Join(m.disk.Remove(path), atomicfile.SyncDirectory(m.disk, m.disk.PathDir(path))))
				}
				for _, m := range staying {
					m.stop(0)
					m.start()
				}
				p.waitForPacks(topology.ClusterA, func(packs *admin.PackStatus) bool { return packs.UnreadablePacks == 1 })
				if leaving.isLeaving.Store(true); !isRunning {
					leaving.stop(0)
				}
				require.NoError(t, p.operator.ChangeNodes(t.Context(), nil, []topology.NodeID{leaving.id}))
				for _, writeOff := range []bool{false, true} { // The stopped node's fragment is given up only by a write-off.
					count, err := p.operator.WaitUntilNodesEvacuated(newRecoveryContext(t), []topology.NodeID{leaving.id}, writeOff)
					if errors.Is(err, operator.ErrEvacuationBlocked) != (!isRunning && !writeOff) || (count == 1) != (!isRunning && writeOff) {
						t.Fatalf("WaitUntilNodesEvacuated with writeOff %t returned %d and %v", writeOff, count, err)
					}
				}
				_, err = p.operator.WaitUntil(newRecoveryContext(t), func(c *control.Configuration) bool { return c.IsRetired(leaving.id) })
				require.NoError(t, err)

				if isKept := slices.ContainsFunc(staying, func(m *machine) bool { return len(m.listFragmentFiles()) > 0 }); isKept != isRunning {
					t.Errorf("the last fragment was kept: %t, expected %t", isKept, isRunning)
				}
				result, err := p.admin.Verify(newRecoveryContext(t), admin.VerifyOptions{Bodies: true})
				if err != nil || result.Bodies.UnreadableCount != 1 {
					t.Errorf("Verify returned %+v and %v, expected one unreadable object", result, err)
				}
			})
		})
	}
}

func TestDiskNodeAndDomainAreDestroyedUnderLoad(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const domainCount, largeCount, b = 4, 12, topology.ClusterB
		d := startDeployment(t, layout{nodeCount: 8, domainCount: domainCount, diskCount: 2, shardCount: 4, repairDelay: shortRepairDelay, linkDelay: 40 * time.Millisecond})
		driver := d.newDriver(func(write history.Value) int {
			if write <= largeCount || write%50 == 0 {
				return object.ChunkSize + 1
			}
			return drawBodySize(write)
		})

		// The losses begin on the new primary while the old one drains into it.
		heal := d.cutRoutes(isBetweenClusters)
		for key := range uint32(largeCount) {
			packTest{deployment: d, driver: driver}.expectSuccess(history.Put, 1000+key)
		}
		stopClients := startClients(driver, rand.New(rand.NewPCG(1, 0)))
		defer stopClients()
		time.Sleep(time.Second)
		_, err := d.operator.Failover(newRecoveryContext(t), b)
		require.NoError(t, err)
		heal()
		nodes := d.listMachines(b)
		destroyAndWait := func(holder *machine, destroy func()) {
			t.Helper()
			require.NoError(t, d.waitForStatus(func(*admin.Status) error {
				if paths := holder.listFragmentFiles(); len(paths) == 0 || !strings.HasPrefix(paths[0], holder.listPackDirectories()[0]) {
					return fmt.Errorf("the first disk of node %s has no fragment to lose", holder.id)
				}
				return nil
			}))
			destroy()
			time.Sleep(2 * time.Second)
			d.waitForPacks(b, func(packs *admin.PackStatus) bool { return packs.IsAtFullStrength })
		}
		destroyNodes := func(machines ...*machine) {
			destroyAndWait(machines[0], func() {
				for _, m := range machines {
					m.stop(0)
					m.disk = vfs.NewCrashableMem()
				}
			})
			for _, m := range machines {
				m.start()
			}
			require.NoError(t, d.waitUntilReplicated())
		}
		destroyAndWait(nodes[0], func() { nodes[0].failPackDisk(nodes[0].listPackDirectories()[0]) })
		destroyNodes(nodes[1])
		destroyNodes(nodes[2], nodes[2+domainCount])
		stopClients()
		d.checkHistory(driver)
	})
}
