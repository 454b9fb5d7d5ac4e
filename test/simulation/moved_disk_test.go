package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/history"
)

func TestPreviousDirectoryOfAMovedDiskIsNotReportedAsLost(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprintf("isRestarted=%t", isRestarted), func(t *testing.T) {
			runPackTest(t, layout{nodeCount: 3, diskCount: 1}, func(t *testing.T, p packTest) {
				const mountPoint = "/moved"
				p.expectSuccess(history.Put, 1)
				time.Sleep(pastLease) // The control group lists the disks.
				m := p.nodes[2]
				previousDirectory := m.listPackDirectories()[0]
				if isRestarted {
					m.stop(0)
				}
				require.NoError(t, m.disk.MkdirAll(mountPoint, 0o700))
				require.NoError(t, m.disk.Rename(previousDirectory, p.config.GetPackDirectory(m.id, mountPoint)))
				for _, directory := range []string{"/", mountPoint, m.disk.PathDir(previousDirectory)} {
					require.NoError(t, atomicfile.SyncDirectory(m.disk, directory))
				}
				if isRestarted {
					m.start()
				}
				p.waitForProblem(problem.PackDiskLost, true)
				time.Sleep(pastLease) // A restarted node is reachable again.
				require.Value(p.operator.AddDisk(newRecoveryContext(t), m.id, mountPoint))
				p.waitForProblem(problem.PackDiskLost, false)
				p.waitForFullStrength()
			})
		})
	}
}
