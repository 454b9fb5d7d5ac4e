package upgrade

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/testutil/disksearch"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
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
