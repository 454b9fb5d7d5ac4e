package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/tools/faultinject"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	bucket           = "photos"
	smallSegmentSize = 256 << 10
)

// fixture is a deployment with one bucket, and a client of cluster a.
type fixture struct {
	*testcluster.Cluster
	t      *testing.T
	client *minio.Client
	nodes  []topology.NodeID // Of cluster a.
}

func startFixture(t *testing.T, segmentSize int) *fixture {
	return startFixtureWith(t, devcluster.Options{SegmentSize: segmentSize})
}

func startFixtureWith(t *testing.T, options devcluster.Options) *fixture {
	t.Parallel()
	options.ManualFailover = true
	f := &fixture{Cluster: testcluster.Start(t, options), t: t}
	f.client, f.nodes = f.NewClient(f.GetEndpoints(topology.ClusterA)[0]), f.ListNodes(topology.ClusterA)
	f.RequireNoError(f.client.MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{}))
	return f
}

func makeBody(seed, size int) []byte {
	body := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(body) // It never fails.
	return body
}

func (f *fixture) putObject(key string, body []byte) error {
	options := minio.PutObjectOptions{DisableMultipart: true}
	_, err := f.client.PutObject(f.t.Context(), bucket, key, bytes.NewReader(body), int64(len(body)), options)
	return err
}

func (f *fixture) openObject(key string) io.Reader {
	object, err := f.client.GetObject(f.t.Context(), bucket, key, minio.GetObjectOptions{})
	f.RequireNoError(err)
	f.t.Cleanup(func() { _ = object.Close() })
	return object
}

func (f *fixture) requireContent(reader io.Reader, expected []byte) {
	f.t.Helper()
	if content, err := io.ReadAll(reader); err != nil || !bytes.Equal(content, expected) {
		f.t.Fatalf("read %d bytes with error %v; they differ from the %d expected", len(content), err, len(expected))
	}
}

// visitSegments calls visit with the path and content of each segment of node.
func (f *fixture) visitSegments(node topology.NodeID, visit func(path string, content []byte)) {
	paths, err := filepath.Glob(filepath.Join(f.GetSegmentDirectory(node), "*.log"))
	f.RequireNoError(err)
	files := require.Value(f.OpenDataFiles(node))
	for _, path := range paths {
		if content, err := atomicfile.Read(files, path); !errors.Is(err, fs.ErrNotExist) {
			f.RequireNoError(err)
			visit(path, content)
		}
	}
}

// findSegments returns the paths of the segments of cluster a that contain data.
func (f *fixture) findSegments(data []byte) (paths []string) {
	for _, node := range f.nodes {
		f.visitSegments(node, func(path string, content []byte) {
			if bytes.Contains(content, data) {
				paths = append(paths, path)
			}
		})
	}
	return paths
}

// corruptBody inverts a byte of every copy of body in the log of a running node.
func (f *fixture) corruptBody(node topology.NodeID, body []byte) {
	f.visitSegments(node, func(path string, content []byte) {
		if offset := bytes.Index(content, body); offset >= 0 {
			f.RequireNoError(faultinject.FlipBits(require.Value(f.OpenDataFiles(node)), path, offset, 0xff))
		}
	})
}

func TestDiskUseLevelsOffUnderOverwrites(t *testing.T) {
	const keyCount, bodySize, roundCount = 16, 32 << 10, 40
	const limit = keyCount * bodySize * roundCount / 4
	f := startFixture(t, smallSegmentSize)
	write := 0
	overwriteKey := func() {
		f.RequireNoError(f.putObject(fmt.Sprint(write%keyCount), makeBody(write, bodySize)))
		write++
	}
	for write < keyCount*roundCount {
		overwriteKey()
	}
	for _, node := range f.ListNodes(topology.ClusterA, topology.ClusterB) {
		f.WaitUntil(fmt.Sprintf("the log of %s is under %d bytes while overwrites continue", node, limit), func() bool {
			overwriteKey()
			size := 0
			f.visitSegments(node, func(_ string, content []byte) { size += len(content) })
			return size < limit
		})
	}
	for last := write - keyCount; last < write; last++ {
		f.requireContent(f.openObject(fmt.Sprint(last%keyCount)), makeBody(last, bodySize))
	}
}

func TestReadSurvivesCompaction(t *testing.T) {
	// The last part is small enough for the log, and shares its segment only with dead bytes.
	const partSize, segmentSize = 20 << 20, 6 << 20
	f := startFixture(t, segmentSize)
	body, filler := makeBody(1, partSize+1000), makeBody(2, 1<<20)
	_, err := f.client.PutObject(t.Context(), bucket, "video", bytes.NewReader(body), int64(len(body)), minio.PutObjectOptions{PartSize: partSize})
	f.RequireNoError(err)

	lastSegments := f.findSegments(body[len(body)-64:])
	download := f.openObject("video")
	f.requireContent(io.LimitReader(download, 1000), body[:1000])
	f.WaitUntil("compaction has removed the segments of the last chunk", func() bool {
		f.RequireNoError(f.putObject("filler", filler))
		return !slices.ContainsFunc(lastSegments, func(path string) bool {
			_, err := os.Stat(path)
			return err == nil
		})
	})
	if len(lastSegments) == 0 {
		t.Fatal("no segment held the last chunk")
	}
	f.requireContent(download, body[1000:])
}

func TestCorruptBodyIsRepairedAndNeverServed(t *testing.T) {
	const keyCount, bodySize = 18, 1000
	f := startFixture(t, smallSegmentSize)
	for index := range keyCount + 1 {
		f.RequireNoError(f.putObject(fmt.Sprint(index), makeBody(index, bodySize)))
	}
	// Live bodies keep compaction away and move the others out of the log's cache.
	for index := range 40 {
		f.RequireNoError(f.putObject(fmt.Sprint("filler", index), makeBody(1000+index, smallSegmentSize/8)))
	}
	f.WaitUntilDrained()
	f.StopCluster(topology.ClusterB) // Only the replicas can supply a copy.
	for index := range keyCount + 1 {
		for nodeIndex, node := range f.nodes {
			if index == keyCount || nodeIndex != index%len(f.nodes) {
				f.corruptBody(node, makeBody(index, bodySize))
			}
		}
	}

	for index := range keyCount {
		f.requireContent(f.openObject(fmt.Sprint(index)), makeBody(index, bodySize))
	}
	f.WaitUntil("a repaired copy is on disk", func() bool {
		copyCount := 0
		for index := range keyCount {
			copyCount += len(f.findSegments(makeBody(index, bodySize)))
		}
		return copyCount > keyCount
	})
	if content, err := io.ReadAll(f.openObject(fmt.Sprint(keyCount))); err == nil || len(content) > 0 {
		t.Errorf("a body that is corrupt on every replica returned %d bytes and error %v", len(content), err)
	}
}

func TestFullDiskRefusesOnlyUploads(t *testing.T) {
	f := startFixture(t, 0)
	body := makeBody(1, 1000)
	f.RequireNoError(errors.Join(f.putObject("kept", body), f.putObject("deleted", body)))
	restartWithReserve := func(reserveBytes uint64) {
		file := *f.GetConfig()
		file.ReserveBytes = reserveBytes
		f.RequireNoError(file.Save())
		f.StopCluster(topology.ClusterA)
		f.BootCluster(topology.ClusterA)
		f.RequireNoError(f.WaitUntilWritable(f.NewContext(), topology.ClusterA))
		f.WaitUntilHealthy()
	}

	restartWithReserve(math.MaxInt64)
	for _, size := range []int{1000, 3 << 20} {
		response := minio.ToErrorResponse(f.putObject("refused", makeBody(2, size)))
		if response.StatusCode != http.StatusInsufficientStorage || !strings.Contains(response.Message, "full") {
			t.Errorf("upload of %d bytes: status %d, message %q", size, response.StatusCode, response.Message)
		}
	}
	f.requireContent(f.openObject("kept"), body)
	f.RequireNoError(f.client.RemoveObject(t.Context(), bucket, "deleted", minio.RemoveObjectOptions{}))
	for _, key := range []string{"deleted", "refused"} {
		if _, err := f.client.StatObject(t.Context(), bucket, key, minio.StatObjectOptions{}); minio.ToErrorResponse(err).Code != "NoSuchKey" {
			t.Errorf("key %s: error = %v, expected NoSuchKey", key, err)
		}
	}

	restartWithReserve(0)
	f.RequireNoError(f.putObject("accepted", body))
}
