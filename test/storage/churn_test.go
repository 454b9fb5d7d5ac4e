package storage

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

// BenchmarkSpaceUnderChurn overwrites random photos in ten nodes and five failure domains, half of them every minute.
// It logs the bytes of cluster a's files per live byte, and the bytes that it writes per uploaded byte.
func BenchmarkSpaceUnderChurn(b *testing.B) {
	const objectCount, roundCount, uploadsPerRound, uploadsPerSecond = 16_000, 6, 4000, 133
	cluster := testcluster.Start(b, devcluster.Options{NodeCount: 10, SegmentSize: 8 << 20, PackAgeSeconds: 2, ManualFailover: true})
	client, content := cluster.NewClient(cluster.GetEndpoints(topology.ClusterA)[0]), makeBody(0, 8<<20)
	cluster.RequireNoError(client.MakeBucket(b.Context(), bucket, minio.MakeBucketOptions{}))
	uploadObjects := func(count int, limit rate.Limit, selectKey func(index int) int) (byteCount float64) {
		uploads, ctx := errgroup.WithContext(b.Context())
		uploads.SetLimit(16)
		for index, limiter := 0, rate.NewLimiter(limit, 16); index < count && limiter.Wait(ctx) == nil; index++ {
			key := selectKey(index)
			size := min(int(110_000*math.Exp(0.8*rand.New(rand.NewPCG(1, uint64(key))).NormFloat64())), len(content))
			byteCount += float64(size)
			uploads.Go(func() error {
				_, err := client.PutObject(ctx, bucket, fmt.Sprint(key), bytes.NewReader(content[:size]), int64(size), minio.PutObjectOptions{})
				return err
			})
		}
		cluster.RequireNoError(uploads.Wait())
		return byteCount
	}

	liveBytes := uploadObjects(objectCount, 3*uploadsPerSecond, func(index int) int { return index })
	previous := measureStorage(cluster)
	for range roundCount {
		uploadedBytes := uploadObjects(uploadsPerRound, uploadsPerSecond, func(int) int { return rand.IntN(objectCount) })
		current := measureStorage(cluster)
		b.Logf("per live byte: %.2f in all files, %.2f in packs; written per uploaded byte: %.2f to logs, %.2f to packs",
			current.fileBytes/liveBytes, current.packBytes/liveBytes,
			(current.logWrittenBytes-previous.logWrittenBytes)/uploadedBytes, (current.packWrittenBytes-previous.packWrittenBytes)/uploadedBytes)
		previous = current
	}
	cluster.RunCommand("compact")
	b.Logf("after compact: %.2f in all files, for %.2f GB", measureStorage(cluster).fileBytes/liveBytes, liveBytes/1e9)
}

// storageUsage describes cluster a.
type storageUsage struct{ fileBytes, packBytes, logWrittenBytes, packWrittenBytes float64 }

func measureStorage(cluster *testcluster.Cluster) (usage storageUsage) {
	var status admin.Status
	cluster.RequireNoError(json.Unmarshal([]byte(cluster.RunCommand("status", "--json")), &status))
	for _, node := range status.Nodes {
		if node.ID.GetSite() == topology.ClusterA {
			usage.fileBytes += countFileBytes(cluster.GetConfig().GetDataDirectory(node.ID))
			usage.packBytes += countFileBytes(node.Disks[0].Directory)
			usage.logWrittenBytes += float64(node.LogWrittenBytes)
			usage.packWrittenBytes += float64(node.Disks[0].WrittenBytes)
		}
	}
	return usage
}

// countFileBytes skips the files that vanish during the walk.
func countFileBytes(directory string) (byteCount float64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			byteCount += float64(info.Size())
		}
		return nil
	})
	return byteCount
}
