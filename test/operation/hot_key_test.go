//go:build long

package operation

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
)

// One key changes several times in each round trip of the link.
func TestHotKeyStallsNeitherItsShardNorASwitchover(t *testing.T) {
	t.Parallel()
	// The key has at most five entries, and one more after a change of leader.
	const overwriteCount, maxBacklog = 300, 6
	cluster := testcluster.Start(t, devcluster.Options{ManualFailover: true, ShardCount: 1})
	client, standby := cluster.NewClient(cluster.GetEndpoint()), cluster.NewClient(cluster.GetEndpoints(b)[0])
	cluster.RequireNoError(client.MakeBucket(t.Context(), "photos", minio.MakeBucketOptions{}))
	cluster.SetLinkDelay(100 * time.Millisecond)
	body := make([]byte, 30_000)
	uploadObject := func(key string) error {
		_, err := client.PutObject(t.Context(), "photos", key, bytes.NewReader(body), int64(len(body)), minio.PutObjectOptions{})
		return err
	}

	var overwrites sync.WaitGroup
	var isStopped atomic.Bool
	var count atomic.Int64
	defer overwrites.Wait()
	defer isStopped.Store(true)
	overwrites.Go(func() {
		for ticks := time.Tick(50 * time.Millisecond); !isStopped.Load(); <-ticks {
			if err := uploadObject("hot"); err != nil {
				t.Errorf("overwrite %d failed: %v", count.Load(), err)
			}
			count.Add(1)
		}
	})
	peakBacklog, longestLag := 0, time.Duration(0)
	for index := 0; count.Load() < overwriteCount; index++ {
		key := fmt.Sprint("other", index)
		cluster.RequireNoError(uploadObject(key))
		uploadedAt, uploadedCount := time.Now(), count.Load()
		cluster.WaitUntil(key+" has shipped", func() bool {
			_, err := standby.StatObject(t.Context(), "photos", key, minio.StatObjectOptions{})
			return err == nil
		})
		// The lag counts in overwrites, which a busy machine slows down too.
		if longestLag = max(longestLag, time.Since(uploadedAt)); count.Load()-uploadedCount > overwriteCount/5 {
			t.Fatalf("%s shipped only after %d overwrites of the hot key", key, count.Load()-uploadedCount)
		}
		if peakBacklog = max(peakBacklog, cluster.GetStatus().GetBacklog(a)); peakBacklog > maxBacklog {
			t.Fatalf("the hot key has %d entries after %d overwrites, expected at most %d", peakBacklog, count.Load(), maxBacklog)
		}
	}
	t.Logf("the peak backlog is %d, and the longest lag of another key %v", peakBacklog, longestLag)
	cluster.RunCommand("switchover", "--to", "b", "--timeout", "30s")
	if status := cluster.GetStatus(); status.Primary != b || len(status.UndrainedEpochs) > 0 {
		t.Fatalf("the status after the switchover is %+v", status)
	}
}
