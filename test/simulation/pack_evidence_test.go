package simulation

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/pack/disk"
	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/topology"
)

const unmountedSuffix = ".unmounted"

func (m *machine) unmountPackDisk() {
	directory := m.listPackDirectories()[0]
	require.NoError(m.deployment.t, m.disk.Rename(directory, directory+unmountedSuffix))
}

// mountPackDisk hides whatever the node has written to the mount point since unmountPackDisk.
func (m *machine) mountPackDisk() {
	directory := m.listPackDirectories()[0]
	require.NoError(m.deployment.t, errors.Join(m.disk.RemoveAll(directory), m.disk.Rename(directory+unmountedSuffix, directory), atomicfile.SyncDirectory(m.disk, m.disk.PathDir(directory))))
}

func (m *machine) removeDurably(path string) {
	require.NoError(m.deployment.t, errors.Join(m.disk.RemoveAll(path), atomicfile.SyncDirectory(m.disk, m.disk.PathDir(path))))
}

func (m *machine) removeFragmentDirectory() {
	m.removeDurably(m.disk.PathJoin(m.listPackDirectories()[0], disk.FragmentDirectory))
}

// syncFragmentFiles keeps a crash from undoing the damage and the deletion of fragments.
func (m *machine) syncFragmentFiles() {
	for _, path := range m.listFragmentFiles() {
		file, err := m.disk.OpenReadWrite(path, "")
		require.NoError(m.deployment.t, err)
		require.NoError(m.deployment.t, errors.Join(file.Sync(), file.Close(), atomicfile.SyncDirectory(m.disk, m.disk.PathDir(path))))
	}
}

func (p packTest) waitForFullStrength() {
	p.t.Helper()
	p.waitForPacks(topology.ClusterA, func(packs *admin.PackStatus) bool { return packs.IsAtFullStrength })
}

// With a diskCount of zero, each node formats its empty default pack directory as a new disk.
func TestNodeRemovalWaitsForLateMounts(t *testing.T) {
	for diskCount := range 2 {
		t.Run(fmt.Sprint("diskCount=", diskCount), func(t *testing.T) {
			runPackTest(t, layout{nodeCount: 6, diskCount: diskCount}, func(t *testing.T, p packTest) {
				p.expectSuccess(history.Put, 1, 2)
				time.Sleep(pastLease) // The control group lists the disks.
				staying, leaving := p.nodes[:3], p.nodes[3:]
				var removed []topology.NodeID
				for _, m := range leaving {
					m.isLeaving.Store(true)
					m.stop(0)
					m.unmountPackDisk()
					m.start()
					removed = append(removed, m.id)
				}
				require.NoError(t, p.operator.ChangeNodes(newRecoveryContext(t), nil, removed))
				time.Sleep(15 * time.Second)
				for _, m := range leaving {
					m.mountPackDisk()
				}
				_, err := p.operator.WaitUntil(newRecoveryContext(t), func(c *control.Configuration) bool { return len(c.Leaving) == 0 })
				require.NoError(t, err)
				for _, m := range leaving {
					m.stop(0)
				}
				p.waitForFullStrength()
				p.nodes = staying
				p.requireReadableBodies(staying[0])
			})
		})
	}
}

func TestDiskIsNotRetiredWhileItsFragmentsCannotBeRebuilt(t *testing.T) {
	runPackTest(t, layout{nodeCount: 4, diskCount: 1}, func(t *testing.T, p packTest) {
		p.expectSuccess(history.Put, 1)
		time.Sleep(pastLease)
		status, err := p.admin.GetStatus(t.Context())
		require.NoError(t, err)
		id := listDiskIDs(status, p.nodes[3].id)[0]
		for _, m := range p.nodes[1:] {
			m.unmountPackDisk()
		}
		require.NoError(t, p.operator.RetireDisk(t.Context(), id))
		if _, err := p.operator.WaitUntilDiskRetired(newRecoveryContext(t), id, false); !errors.Is(err, operator.ErrEvacuationBlocked) {
			t.Fatalf("WaitUntilDiskRetired = %v, expected ErrEvacuationBlocked", err)
		}
		for _, m := range p.nodes[1:3] {
			require.NoError(t, m.replacePackDisk(m.listPackDirectories()[0]))
		}
		p.nodes[3].mountPackDisk()
		_, err = p.operator.WaitUntilDiskRetired(newRecoveryContext(t), id, false)
		require.NoError(t, err)
		p.requireBodiesOn(p.nodes[1], 1)
	})
}

// requireReadableBodies fails every pack disk but that of holder, and reads all bodies without a gateway.
func (p packTest) requireReadableBodies(holder *machine) {
	p.t.Helper()
	p.requireBodiesOn(holder)
	time.Sleep(2 * time.Second) // The disks report their failure.
	result, err := p.admin.Verify(newRecoveryContext(p.t), admin.VerifyOptions{Bodies: true, ShippingTimeout: time.Millisecond})
	require.NoError(p.t, err)
	if result.Bodies.CopyCount == 0 || result.Bodies.UnreadableCount > 0 {
		p.t.Errorf("the check of the bodies returned %+v, expected only readable ones", result.Bodies)
	}
}

// The restored table places two fragments of each pack that were damaged, and knows nothing of their replacements.
func TestRestoredShardRegainsFullStrength(t *testing.T) {
	for _, losesThirdFragment := range []bool{false, true} {
		t.Run(fmt.Sprint("losesThirdFragment=", losesThirdFragment), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				const a = topology.ClusterA
				d := startDeployment(t, layout{nodeCount: 3, shardCount: 1, diskCount: 1, repairDelay: control.DefaultRepairDelay})
				p := packTest{d, d.newDriver(func(history.Value) int { return object.ChunkSize + 1 }), d.listMachines(a)}
				heal := d.cutRoutes(isBetweenClusters)
				p.expectSuccess(history.Put, 1, 2)
				time.Sleep(pastLease)
				survivor, others := p.nodes[2], p.nodes[:2]
				survivor.stop(0)
				for _, m := range others {
					require.NoError(t, m.corruptFragmentFiles())
					time.Sleep(10 * time.Second)
				}
				for _, m := range others {
					m.syncFragmentFiles()
					m.stop(0)
					m.removeDurably(d.config.DataDirectory)
				}
				if losesThirdFragment {
					survivor.removeFragmentDirectory()
				}
				for _, m := range p.nodes {
					m.start()
				}
				heal()
				_, err := d.operator.RestoreShards(newRecoveryContext(t), a, nil, true)
				require.NoError(t, err)
				_, err = d.operator.WaitUntilRestored(newRecoveryContext(t), a)
				require.NoError(t, err)
				p.waitForFullStrength()
				d.cutRoutes(isBetweenClusters)
				p.requireReadableBodies(others[1]) // The first node reveals its own damage by reading as the leader.
			})
		})
	}
}

// Nodes that have no replica of the shard keep running through its restore.
func TestRestoreRepeatsTheInventoryOfRunningNodes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const a = topology.ClusterA
		d := startDeployment(t, layout{nodeCount: 5, shardCount: 1, diskCount: 1, repairDelay: control.DefaultRepairDelay})
		p := packTest{d, d.newDriver(func(history.Value) int { return object.ChunkSize + 1 }), d.listMachines(a)}
		p.expectSuccess(history.Put, 1, 2)
		time.Sleep(10 * time.Second)
		configuration, err := d.operator.Refresh(t.Context())
		require.NoError(t, err)
		replicas := configuration.Clusters[a].Placement[0]
		survivor, lost := p.nodes[replicas[0].GetIndex()], []*machine{p.nodes[replicas[1].GetIndex()], p.nodes[replicas[2].GetIndex()]}
		survivor.stop(0)
		for _, id := range control.SubtractNodes(configuration.ListNodeIDs(a), replicas) {
			require.NoError(t, p.nodes[id.GetIndex()].corruptFragmentFiles())
			time.Sleep(10 * time.Second)
		}
		for _, m := range lost {
			m.stop(0)
			m.removeDurably(d.config.DataDirectory)
		}
		for _, m := range append(lost, survivor) {
			m.start()
		}
		_, err = d.operator.RestoreShards(newRecoveryContext(t), a, nil, true)
		require.NoError(t, err)
		_, err = d.operator.WaitUntilRestored(newRecoveryContext(t), a)
		require.NoError(t, err)
		p.waitForFullStrength()
		d.cutRoutes(isBetweenClusters)
		p.nodes = lost // The code survives the loss of any two disks.
		p.requireReadableBodies(survivor)
	})
}

func TestDeletedFragmentFilesAreRebuilt(t *testing.T) {
	for name, detect := range map[string]func(p packTest, fileCount int){
		"periodic inventory": func(packTest, int) { time.Sleep(time.Minute + pastLease) },
		"scrub": func(p packTest, fileCount int) {
			if result, err := p.operator.ScrubDisks(p.t.Context(), nil); err != nil || result.DamagedFragments != fileCount {
				p.t.Errorf("ScrubDisks returned %+v and %v, expected %d damaged fragments", result, err, fileCount)
			}
		},
		"verify": func(p packTest, fileCount int) {
			result, err := p.admin.Verify(p.t.Context(), admin.VerifyOptions{Bodies: true, ShippingTimeout: time.Millisecond})
			if require.NoError(p.t, err); result.Bodies.AbsentFragmentCount != fileCount {
				p.t.Errorf("Verify returned %+v, expected %d absent fragments", result.Bodies, fileCount)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runPackTest(t, layout{nodeCount: 3}, func(_ *testing.T, p packTest) {
				p.expectSuccess(history.Put, 1)
				time.Sleep(pastLease)
				fileCount := 0
				for _, m := range p.nodes[1:] {
					fileCount += len(m.listFragmentFiles())
					m.removeFragmentDirectory()
				}
				detect(p, fileCount)
				p.waitForFullStrength()
				p.requireBodiesOn(p.nodes[2], 1)
			})
		})
	}
}

func TestRestoredShardAdoptsAForgottenEncoding(t *testing.T) {
	for nodeCount := 5; nodeCount <= 6; nodeCount++ { // The new code has one or two data fragments.
		t.Run(fmt.Sprint("nodeCount=", nodeCount), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				const a = topology.ClusterA
				d := startDeployment(t, layout{nodeCount: nodeCount, shardCount: 1, diskCount: 1, repairDelay: control.DefaultRepairDelay})
				p := packTest{d, d.newDriver(func(history.Value) int { return object.ChunkSize + 1 }), d.listMachines(a)}
				heal := d.cutRoutes(isBetweenClusters)
				p.expectSuccess(history.Put, 1)
				time.Sleep(pastLease)
				p.nodes[2].stop(0)
				p.nodes[3].removeDurably(p.nodes[3].listPackDirectories()[0])
				time.Sleep(2 * pastLease)
				wipeMachines(p.nodes[:2])
				d.startStoppedMachines()
				heal()
				require.Value(d.operator.RestoreShards(newRecoveryContext(t), a, nil, true))
				require.Value(d.operator.WaitUntilRestored(newRecoveryContext(t), a))
				p.waitForFullStrength()
				d.checkHistory(p.driver)
			})
		})
	}
}

func TestNewNodeFormatsItsMountPointOnlyOnce(t *testing.T) {
	runPackTest(t, layout{nodeCount: 3, spareCount: 1, diskCount: 1}, func(t *testing.T, p packTest) {
		m := p.spares[0] // The control group does not list its disk.
		m.start()
		m.stop(0)
		m.unmountPackDisk()
		m.start()
		defer m.stop(0)
		if names, _ := m.disk.List(m.listPackDirectories()[0]); len(names) > 0 {
			t.Errorf("the node wrote %v to a mount point without its disk", names)
		}
	})
}

func TestWipedNodeWaitsForItsLateMount(t *testing.T) {
	runPackTest(t, layout{nodeCount: 3, diskCount: 1}, func(t *testing.T, p packTest) {
		p.expectSuccess(history.Put, 1)
		time.Sleep(pastLease) // The control group lists the disks.
		m := p.nodes[2]
		m.stop(0)
		m.removeDurably(p.config.DataDirectory)
		m.unmountPackDisk()
		m.start()
		time.Sleep(pastLease)
		if names, _ := m.disk.List(m.listPackDirectories()[0]); len(names) > 0 {
			t.Fatalf("the node wrote %v to a mount point without its disk", names)
		}
		m.mountPackDisk()
		p.waitForFullStrength()
		p.requireBodiesOn(m, 1)
	})
}

func TestNewNodeFormatsADirectoryThatIsNoMountPoint(t *testing.T) {
	runPackTest(t, layout{nodeCount: 3, spareCount: 1, diskCount: 1}, func(t *testing.T, p packTest) {
		m := p.spares[0]
		m.createMountPoints()
		m.removeDurably(m.listPackDirectories()[0])
		m.start()
		defer m.stop(0)
		time.Sleep(pastLease)
		if names, err := m.disk.List(m.listPackDirectories()[0]); len(names) == 0 {
			t.Errorf("the pack directory is not formatted: %v", err)
		}
	})
}

func TestStatusNeverClaimsFullStrengthBesideDegradedPacks(t *testing.T) {
	runPackTest(t, layout{nodeCount: 5, diskCount: 1}, func(t *testing.T, p packTest) {
		p.expectSuccess(history.Put, 1, 2, 3, 4)
		p.waitForFullStrength()
		p.nodes[4].failPackDisk(p.nodes[4].listPackDirectories()[0])
		var hadDegradedPacks bool
		for deadline := time.Now().Add(2 * pastLease); time.Now().Before(deadline); time.Sleep(pollInterval / 5) {
			packs := require.Value(p.admin.GetStatus(t.Context())).Clusters[topology.ClusterA].Packs
			if hadDegradedPacks = hadDegradedPacks || packs.DegradedPacks > 0; packs.IsAtFullStrength && packs.DegradedPacks > 0 {
				t.Fatalf("the status contradicts itself: %+v", packs)
			}
		}
		if p.waitForFullStrength(); !hadDegradedPacks {
			t.Error("no status counted a degraded pack")
		}
	})
}
