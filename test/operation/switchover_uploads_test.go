//go:build long

package operation

import (
	"bytes"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
)

func TestSwitchoverStartsWhileUploadsOutrunTheLink(t *testing.T) {
	t.Parallel()
	const uploaderCount, bodySize, linkRate = 4, 512 << 10, 10 << 20
	cluster := testcluster.Start(t, devcluster.Options{ManualFailover: true, ShardCount: 1})
	client := cluster.NewClient(cluster.GetEndpoint())
	cluster.RequireNoError(client.MakeBucket(t.Context(), "photos", minio.MakeBucketOptions{}))
	cluster.SetLinkRate(linkRate)

	var uploaders sync.WaitGroup
	var isStopped atomic.Bool
	var uploadCount atomic.Int64
	body, longest := make([]byte, bodySize), make([]time.Duration, uploaderCount)
	defer func() {
		isStopped.Store(true)
		uploaders.Wait()
		t.Logf("the longest of %d uploads took %v", uploadCount.Load(), slices.Max(longest))
	}()
	for index := range uploaderCount {
		uploaders.Go(func() {
			for !isStopped.Load() {
				key, start := strconv.FormatInt(uploadCount.Add(1), 10), time.Now()
				if _, err := client.PutObject(t.Context(), "photos", key, bytes.NewReader(body), bodySize, minio.PutObjectOptions{}); err != nil {
					t.Errorf("upload %s failed: %v", key, err)
					return
				}
				longest[index] = max(longest[index], time.Since(start))
				time.Sleep(100*time.Millisecond - time.Since(start)) // Twice linkRate in total.
			}
		})
	}
	cluster.WaitUntil("a backlog has formed", func() bool { return uploadCount.Load() > 80 })
	cluster.RunCommand("switchover", "--to", "b", "--timeout", "30s")
	if status := cluster.GetStatus(); status.Primary != b || len(status.UndrainedEpochs) > 0 {
		t.Fatalf("the status after the switchover is %+v", status)
	}
}
