package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestClusterOnBackupsCanBeForcedAfterItReachedTheControlGroup(t *testing.T) {
	for name, test := range map[string]struct {
		site                  topology.Site
		startsFirst, restarts bool
	}{
		"standby":                        {site: topology.ClusterB},
		"primary":                        {site: topology.ClusterA},
		"late watermarks":                {site: topology.ClusterB, startsFirst: true},
		"late watermarks, and a restart": {site: topology.ClusterA, startsFirst: true, restarts: true},
	} {
		t.Run(name, func(t *testing.T) {
			runBucketTest(t, func(f bucketFixture) {
				forceFailover := func() error {
					return runAcceptingState(operator.ForkOptions{}, func(options operator.ForkOptions) error {
						_, err := f.newOperator(f.config.GetNodes()).ForceFailover(newRecoveryContext(f.t), test.site, options)
						return err
					})
				}
				f.putResource("before", "", "content")
				time.Sleep(pastLease)
				if test.startsFirst {
					f.stopSites(topology.ClusterA, topology.ClusterB, topology.Witness)
				}
				f.backUpFiles(test.site)()
				if test.startsFirst {
					for _, m := range f.listMachines(test.site) {
						m.start()
					}
					time.Sleep(10 * time.Second)
				}
				f.startStoppedMachines()
				f.waitForProblem(problem.DisksOutdated, true)
				f.stopSites(test.site.GetPeer())
				time.Sleep(pastLease)
				if err := forceFailover(); err == nil || !strings.Contains(err.Error(), "stop the witness") {
					f.t.Fatalf("ForceFailover returned %v beside a control leader, expected the advice to stop the witness", err)
				}
				f.stopSites(topology.Witness)
				if test.restarts {
					f.stopSites(test.site)
					for _, m := range f.listMachines(test.site) {
						m.start()
					}
				}
				time.Sleep(pastLease)
				require.NoError(f.t, forceFailover())
				f.requireContent(test.site, "before", "content")
				f.putResource("after", "", "content")
			})
		})
	}
}
