//go:build long

package operation

import (
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
)

func TestForcedFailoverOfRestartedNodesPrintsTheCommandThatAcceptsTheirState(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{})
	createObjectBucket(t, cluster)
	cluster.StopCluster(witness)
	cluster.StopCluster(a)
	cluster.StopCluster(b)
	cluster.BootCluster(b)
	output, err := cluster.TryCommand("failover", "--to", "b", "--force", "--confirm-stopped", "a,witness", "--after-generation", "2")
	if err == nil {
		t.Fatalf("the forced failover of restarted nodes succeeded: %s", output)
	}
	_, printed, _ := strings.Cut(output+err.Error(), "Otherwise run:\n  epochstore ")
	line, _, _ := strings.Cut(printed, "\n")
	expectOutput(t, line, "failover", "--confirm-stopped a,witness", "--accept-state-from")
	expectOutput(t, cluster.RunCommand(strings.Fields(line)...), "The control generation is 3.", "Cluster b is the primary")
}
