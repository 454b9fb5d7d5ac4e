//go:build long

package operation

import (
	"bytes"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
)

func TestSwitchoverStartsDuringUploadsOverALongLink(t *testing.T) {
	cluster := testcluster.Start(t, devcluster.Options{ManualFailover: true})
	client := cluster.NewClient(cluster.GetEndpoint())
	cluster.RequireNoError(client.MakeBucket(t.Context(), "photos", minio.MakeBucketOptions{}))
	cluster.SetLinkDelay(120 * time.Millisecond)

	var uploads sync.WaitGroup
	var isStopped atomic.Bool
	defer uploads.Wait()
	defer isStopped.Store(true)
	var uploadCount atomic.Int64
	body := make([]byte, object.ChunkSize+1) // Its replication takes the most round trips.
	standby := cluster.NewClient(cluster.GetEndpoints(b)[0])
	// Each uploader waits for its object to replicate. Uploads are then always in flight, but never
	// outrun the replication on a slow machine, where a switchover would rightly refuse to start.
	for index := range 8 {
		uploads.Go(func() {
			time.Sleep(time.Duration(index) * 100 * time.Millisecond)
			for !isStopped.Load() {
				key := strconv.FormatInt(uploadCount.Add(1), 10)
				if _, err := client.PutObject(t.Context(), "photos", key, bytes.NewReader(body), int64(len(body)), minio.PutObjectOptions{}); err != nil {
					t.Errorf("upload %s failed: %v", key, err)
					return
				}
				for ; !isStopped.Load(); time.Sleep(20 * time.Millisecond) {
					if _, err := standby.StatObject(t.Context(), "photos", key, minio.StatObjectOptions{}); err == nil {
						break
					}
				}
			}
		})
	}
	cluster.WaitUntil("the uploads run", func() bool { return uploadCount.Load() > 20 })
	cluster.RunCommand("switchover", "--to", "b", "--timeout", "30s")
	if status := cluster.GetStatus(); status.Primary != b || len(status.UndrainedEpochs) > 0 {
		t.Fatalf("the status after the switchover is %+v", status)
	}
}
