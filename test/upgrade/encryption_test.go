package upgrade

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/testutil/disksearch"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestDataOfThirdReleaseIsEncryptedInPlace(t *testing.T) {
	directory, m := extractFixture(t, "1.2.0")
	traces := []string{"captioned", "superseded", "edited", "photos", m.Keys["ann"].ID, makeBody("plain/superseded", smallSize)[:32]}
	searchDisks := func(areExpected bool) {
		files := require.Value(disksearch.ReadFiles(vfs.Default, filepath.Join(directory, "data")))
		for _, text := range traces {
			if paths := files.FindPaths([]byte(text)); len(paths) > 0 != areExpected {
				t.Errorf("%q is in %v, expected in some file: %t", text, paths, areExpected)
			}
		}
	}
	searchDisks(true)
	require.NoError(t, require.Value(config.Load(filepath.Join(directory, config.FileName))).CreateMasterKeys())
	cluster := testcluster.Start(t, devcluster.Options{Directory: directory})
	cluster.WaitUntil("no plaintext is left", func() bool { return strings.Contains(cluster.RunCommand("status"), "no plaintext is left") })
	searchDisks(false)
	checkKeyUnitScenario(t, cluster, directory, m)
}

// TestPreviousReleaseIsEncryptedUnderLoad converts during a drain, and rolls a node back that waits for the cluster version.
func TestPreviousReleaseIsEncryptedUnderLoad(t *testing.T) {
	if *releasedBinary == "" {
		t.Skip("-released-binary is not set")
	}
	previous, current := *releasedBinary, testcluster.GetBinary(t)
	u := startRollingUpgrade(t)
	file, stopLoad := u.GetConfig(), u.load.start()
	u.failOverWithBacklog()
	u.replaceBinaries(current, "a0")
	u.RunCommand("encryption", "enable")
	u.replaceBinaries(current, "a0", "a1", "a2", "b0", "b1", "b2")
	if status := u.RunCommand("status"); !strings.Contains(status, "plaintext may be left; no master key: witness0; waiting: a0 a1 a2 b0 b1 b2") {
		t.Errorf("status does not show that the nodes wait for the witness:\n%s", status)
	}
	encrypted := require.Value(config.Load(file.Path))
	require.NoError(t, file.Save())
	u.replaceBinaries(previous, "b1")
	u.installBinary(current)
	require.NoError(t, encrypted.Save())
	u.replaceBinaries(current, "b1", "witness0")

	u.WaitUntil("no plaintext is left", func() bool { return strings.Contains(u.RunCommand("status"), "no plaintext is left") })
	u.requireDrainInProgress()
	stopLoad()
	files := require.Value(disksearch.ReadFiles(vfs.Default, filepath.Join(filepath.Dir(file.Path), "data")))
	for _, text := range []string{"expected-plain", "backlog/", file.Root.AccessKey} {
		if paths := files.FindPaths([]byte(text)); len(paths) > 0 {
			t.Errorf("%q is in %v, expected in no file", text, paths)
		}
	}
	u.compareReplicas()
	u.load.checkHistories()
	checkNothingIsQuarantined(t, filepath.Dir(file.Path))

	u.KillNode(topology.NewNodeID(clusterA, 0))
	require.NoError(t, file.Save())
	output, err := exec.CommandContext(u.NewContext(), previous, "server", "--config", file.Path, "--node", "a0").CombinedOutput()
	if err == nil || !strings.Contains(string(output), "its format version is 4") {
		t.Errorf("a late rollback ended with %v, expected a refusal of the format version:\n%s", err, output)
	}
}
