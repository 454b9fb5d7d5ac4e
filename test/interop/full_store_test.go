//go:build interop

package interop

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestResticPrunesAFullStore(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{ManualFailover: true})
	cluster.RestartWithDiskCapacity(128 << 20)
	endpoint := cluster.GetEndpoints(topology.ClusterA)[0]
	s, client, source := newSession(t, cluster, endpoint, t.TempDir(), "restic"), cluster.NewClient(endpoint), t.TempDir()
	s.runRestic("init")
	for _, size := range []int{30 << 20, 1 << 20} {
		content := make([]byte, size)
		_, _ = rand.Read(content) // It never fails.
		s.requireNoError(os.WriteFile(filepath.Join(source, "file"), content, 0o600))
		s.runRestic("backup", source)
	}
	fillerCount := 0
	putFiller := func(size int) (isAccepted bool) {
		fillerCount++
		_, err := client.PutObject(t.Context(), s.bucket, fmt.Sprint("filler/", fillerCount), bytes.NewReader(make([]byte, size)), int64(size), minio.PutObjectOptions{})
		if err != nil && minio.ToErrorResponse(err).StatusCode != http.StatusInsufficientStorage {
			t.Fatal(err)
		}
		return err == nil
	}
	for size := 1 << 20; size >= 16<<10; {
		if !putFiller(size) {
			size /= 4
		}
	}

	s.runRestic("forget", "--keep-last", "1", "--prune")
	cluster.WaitUntil("the store accepts large uploads again", func() bool { return putFiller(1 << 20) })
	s.runRestic("check", "--read-data")
}
