package simulation

import (
	"testing"

	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/testutil/knownbug"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestClusterOnBackupsCanBeForcedAfterItReachedTheControlGroup(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.putResource("before", "", "content")
		restoreFiles := f.backUpFiles(topology.ClusterB)
		restoreFiles()
		f.startStoppedMachines()
		f.waitForProblem(problem.DisksOutdated, true)
		f.stopSites(topology.ClusterA, topology.Witness)
		violation := runAcceptingState(operator.ForkOptions{}, func(options operator.ForkOptions) error {
			_, err := f.newOperator(f.config.GetNodes()).ForceFailover(newRecoveryContext(f.t), topology.ClusterB, options)
			return err
		})
		knownbug.ExpectFailure(f.t, "backups11-01", violation)
	})
}
