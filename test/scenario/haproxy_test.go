//go:build interop

package scenario

import (
	"testing"

	"github.com/epochstore/epochstore/internal/tools/devcluster"
)

func TestHAProxyFollowsPrimary(t *testing.T) {
	f := startFixtureWithOptions(t, devcluster.Options{})
	endpoint := f.StartHAProxy()
	f.WaitUntilRoutedTo(endpoint, clusterA)

	// Planned procedures fail no request.
	stopWriters := f.startWriters(endpoint)
	f.restartNodes(clusterA)
	f.RunCommand("switchover", "--to", "b")
	f.WaitUntilRoutedTo(endpoint, clusterB)
	f.requireConvergence(stopWriters())

	f.StopCluster(clusterB)
	f.FailOver(clusterA)
	f.WaitUntilRoutedTo(endpoint, clusterA)
	stopWriters = f.startWriters(endpoint)
	f.BootCluster(clusterB)
	f.requireConvergence(stopWriters())
}
