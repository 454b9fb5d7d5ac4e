//go:build interop

package interop

import (
	"path/filepath"
	"testing"

	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestUploadSurvivesSwitchoverAndFailoverAndIsPurged(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{ManualFailover: true})
	s := newSession(t, cluster, cluster.GetEndpoint(), t.TempDir(), "uploads")
	runStep := func(arguments ...string) {
		cluster.WaitUntilRoutedTo(s.endpoint, cluster.GetStatus().Primary)
		s.runProgram(nil, "python3", append([]string{filepath.Join("testdata", "boto3_uploads.py"), s.bucket}, arguments...)...)
	}
	runStep("create_upload")
	runStep("upload_part", "1")
	cluster.RunCommand("switchover", "--to", "b")
	cluster.CutLink()
	runStep("upload_part", "2")
	runStep("upload_part", "3")
	cluster.StopCluster(topology.ClusterB)
	cluster.FailOver(topology.ClusterA)
	runStep("upload_part", "3")
	runStep("expect_parts", "1", "3")

	cluster.HealLink()
	cluster.BootCluster(topology.ClusterB)
	cluster.WaitUntilDrained()
	runStep("complete_upload", "3")
	runStep("purge_account")
	cluster.RunCommand("verify")
}
