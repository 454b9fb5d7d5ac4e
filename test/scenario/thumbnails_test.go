package scenario

import (
	"bytes"
	"fmt"
	"image"
	"image/color"
	"image/png"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

// readThumbnails returns the brightness of each thumbnail by the name of its file.
func readThumbnails(directory string) map[string]uint8 {
	thumbnails := map[string]uint8{}
	for _, path := range require.Value(filepath.Glob(filepath.Join(directory, "*.png"))) {
		if encoded, err := os.ReadFile(path); err == nil { // The service may have removed it.
			thumbnails[filepath.Base(path)] = color.GrayModel.Convert(require.Value(png.Decode(bytes.NewReader(encoded))).At(0, 0)).(color.Gray).Y
		}
	}
	return thumbnails
}

func TestThumbnailServiceIsRightAfterAFailback(t *testing.T) {
	t.Parallel()
	const original, redacted = 200, 10
	cluster := testcluster.Start(t, devcluster.Options{ManualFailover: true})
	client := cluster.NewClient(cluster.GetEndpoint())
	putImage := func(key string, brightness uint8, acl string) {
		var encoded bytes.Buffer
		require.NoError(t, png.Encode(&encoded, image.NewPaletted(image.Rect(0, 0, 400, 300), color.Palette{color.Gray{Y: brightness}})))
		options := minio.PutObjectOptions{UserMetadata: map[string]string{"x-amz-acl": acl}}
		require.Value(client.PutObject(t.Context(), "photos", key, &encoded, int64(encoded.Len()), options))
	}
	require.NoError(t, client.MakeBucket(t.Context(), "photos", minio.MakeBucketOptions{}))
	for _, key := range []string{"overwritten", "revoked", "deleted", "alice/purged", "unchanged"} {
		putImage(key, original, "public-read")
	}
	cluster.RunCommand("bucket", "set", "photos", "--feed", "on")

	binary, directory := filepath.Join(t.TempDir(), "thumbnails"), t.TempDir()
	if output, err := exec.Command("go", "build", "-o", binary, "../../examples/thumbnails").CombinedOutput(); err != nil {
		t.Fatalf("build the example: %v\n%s", err, output)
	}
	service := exec.CommandContext(t.Context(), binary, cluster.GetEndpoint()+"/photos", directory)
	service.Env, service.Stderr = cluster.GetEnvironment(), t.Output()
	require.NoError(t, service.Start())
	t.Cleanup(func() { _ = service.Wait() })
	waitForThumbnails := func(expected map[string]uint8) {
		cluster.WaitUntil(fmt.Sprint("the thumbnails are ", expected), func() bool { return maps.Equal(readThumbnails(directory), expected) })
	}
	stale := map[string]uint8{"overwritten.png": original, "revoked.png": original, "deleted.png": original, "alice%2Fpurged.png": original, "unchanged.png": original}
	waitForThumbnails(stale)

	// The service is paused, so it learns of the old primary's last changes only from the drain.
	cluster.WaitUntilDrained()
	require.NoError(t, service.Process.Signal(syscall.SIGSTOP))
	cluster.CutLink()
	putImage("overwritten", redacted, "public-read")
	putImage("revoked", original, "private")
	putImage("created", original, "public-read")
	require.NoError(t, client.RemoveObject(t.Context(), "photos", "deleted", minio.RemoveObjectOptions{}))
	cluster.RunCommand("purge", "photos", "alice/", "--yes")
	cluster.StopCluster(topology.ClusterA)
	cluster.FailOver(topology.ClusterB)
	cluster.WaitUntilRoutedTo(cluster.GetEndpoint(), topology.ClusterB)
	require.NoError(t, service.Process.Signal(syscall.SIGCONT))
	putImage("promoted", original, "public-read")
	stale["promoted.png"] = original
	waitForThumbnails(stale)

	cluster.HealLink()
	cluster.BootCluster(topology.ClusterA)
	waitForThumbnails(map[string]uint8{"overwritten.png": redacted, "created.png": original, "unchanged.png": original, "promoted.png": original})

	cluster.WaitUntilDrained()
	cursorPath := filepath.Join(t.TempDir(), "cursor")
	inventory := cluster.RunCommand("inventory", "photos", "--cursor-file", cursorPath)
	putImage("last", original, "private")
	changes := cluster.RunCommand("changes", "photos", "--cursor-file", cursorPath)
	if strings.Count(inventory, "\n") != 5 || !strings.Contains(changes, `"key":"last"`) || strings.Count(changes, `"key"`) != 1 {
		t.Errorf("the inventory is\n%s and the changes after it are\n%s expected five objects and then the last upload", inventory, changes)
	}
	var drained []string
	for line := range strings.Lines(cluster.RunCommand("drain-report", "1", "--list")) {
		columns := strings.Fields(line)
		drained = append(drained, columns[1]+" "+columns[4])
	}
	expected := []string{"delete photos/deleted", "purge photos/alice/", "put photos/created", "put photos/overwritten", "put photos/revoked"}
	if slices.Sort(drained); !slices.Equal(drained, expected) {
		t.Errorf("the drain report lists %q, expected %q", drained, expected)
	}
}
