//go:build interop

package interop

import (
	_ "embed"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/tools/testcluster"
)

//go:embed testdata/buckets.tf
var terraformConfiguration []byte

// TestTerraformManagesEveryBucketSetting needs terraform on PATH, and the AWS provider in ../plugins from there, as conda-forge installs them.
func TestTerraformManagesEveryBucketSetting(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{ManualFailover: true})
	s := newSession(t, cluster, cluster.GetEndpoint(), t.TempDir(), "terraform")
	program, err := exec.LookPath("terraform")
	s.requireNoError(err)
	s.requireNoError(os.WriteFile(filepath.Join(s.home, "main.tf"), terraformConfiguration, 0o600))
	runTerraform := func(arguments ...string) string {
		environment := []string{"CHECKPOINT_DISABLE=1", "TF_CLI_ARGS=-no-color", "TF_VAR_endpoint=" + s.endpoint}
		return s.runProgram(environment, program, append([]string{"-chdir=" + s.home}, arguments...)...)
	}
	runTerraform("init", "-plugin-dir", filepath.Join(filepath.Dir(program), "..", "plugins"))
	s.expectSubstring(runTerraform("apply", "-auto-approve"), "11 added")
	s.expectSubstring(runTerraform("plan", "-detailed-exitcode"), "No changes.")
	runTerraform("destroy", "-auto-approve")
	if buckets, err := cluster.NewClient(s.endpoint).ListBuckets(t.Context()); len(buckets) > 0 || err != nil {
		t.Errorf("after destroy, ListBuckets returned %v and error %v", buckets, err)
	}
}
