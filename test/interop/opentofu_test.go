//go:build interop

package interop

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

// TestOpenTofuManagesATaggedBucket needs the AWS provider under $TOFU_PLUGIN_DIRECTORY.
func TestOpenTofuManagesATaggedBucket(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{ManualFailover: true})
	cluster.WaitUntilRoutedTo(cluster.GetEndpoint(), topology.ClusterA)
	directory := t.TempDir()
	s := newSession(t, cluster, cluster.GetEndpoint(), directory, "opentofu")
	s.clientDelay = time.Minute // The provider confirms a new lifecycle configuration ten times, 5 s apart.
	require.NoError(t, os.WriteFile(filepath.Join(directory, "bucket.tf"), require.Value(os.ReadFile("testdata/bucket.tf")), 0o600))
	runTofu := func(team string, arguments ...string) {
		t.Helper()
		s.runProgram([]string{"TF_VAR_endpoint=" + s.endpoint, "TF_VAR_team=" + team}, "tofu", append([]string{"-chdir=" + directory}, arguments...)...)
	}
	runTofu("", "init", "-plugin-dir="+os.Getenv("TOFU_PLUGIN_DIRECTORY"))
	for _, team := range []string{"media", "archive"} {
		runTofu(team, "apply", "-auto-approve")
		s.expectSubstring(s.runAWS("s3api", "get-bucket-tagging", "--bucket", "photos"), team)
	}
	runTofu("archive", "plan", "-detailed-exitcode")
	runTofu("archive", "destroy", "-auto-approve")
}
