package simulation

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/history"
)

func TestEmptyDataDirectoriesDoNotAttachUsedPackDisks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startPackingFixture(t, layout{nodeCount: 3, diskCount: 1})
		f.writeKeys(history.Put, 0, 1)
		f.requirePackedBodies(packedKeyCount, "before the restart")
		restartWithDataDirectory := func(directory string) {
			for _, m := range f.machines {
				m.stop(0)
			}
			f.config.DataDirectory = directory
			f.startStoppedMachines()
			time.Sleep(10 * time.Second)
			f.driver.CloseIdleConnections()
		}
		original := f.config.DataDirectory
		restartWithDataDirectory(original + "-typo")
		f.waitForProblem(problem.PackDiskLost, true)
		bucketFixture{f.deployment, f.makeWorkloadOptions("", nil).Client}.requireNoEmptyStore()
		restartWithDataDirectory(original)
		f.waitForProblem(problem.PackDiskLost, false)
		require.NoError(t, f.waitUntilReplicated())
		for key := range uint32(packedKeyCount) {
			packTest{deployment: f.deployment, driver: f.driver}.expectSuccess(history.Get, key)
		}
	})
}

func TestOldMountPointOfAMovedDiskIsNotFormatted(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startPackingFixture(t, layout{nodeCount: 3, diskCount: 1}).deployment
		time.Sleep(10 * time.Second) // The nodes register their disks.
		m := d.machines[0]
		oldDirectory := m.listPackDirectories()[0]
		m.stop(0)
		require.NoError(t, m.disk.MkdirAll("/moved", 0o700))
		require.NoError(t, m.disk.Rename(oldDirectory, d.config.GetPackDirectory(m.id, "/moved")))
		for _, directory := range []string{"/", "/moved", m.disk.PathDir(oldDirectory)} {
			require.NoError(t, atomicfile.SyncDirectory(m.disk, directory))
		}
		m.start()
		time.Sleep(10 * time.Second)
		require.Value(d.operator.AddDisk(newRecoveryContext(t), m.id, "/moved"))
		time.Sleep(10 * time.Second)
		m.stop(0)
		m.start()
		time.Sleep(10 * time.Second)
		if _, err := m.disk.Stat(oldDirectory); err == nil {
			t.Errorf("directory %s was formatted again", oldDirectory)
		}
	})
}
