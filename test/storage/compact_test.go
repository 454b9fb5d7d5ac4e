package storage

import (
	"bytes"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// visitDataFiles calls visit with the content of each file of both clusters that still exists when it is read.
func (f *fixture) visitDataFiles(visit func(path string, content []byte)) {
	for _, node := range f.ListNodes(topology.ClusterA, topology.ClusterB) {
		files := require.Value(f.OpenDataFiles(node))
		f.RequireNoError(filepath.WalkDir(f.GetConfig().GetDataDirectory(node), func(path string, _ fs.DirEntry, _ error) error {
			if content, err := atomicfile.Read(files, path); err == nil {
				visit(path, content)
			}
			return nil
		}))
	}
}

func TestCompactLeavesOnlyLiveBytesAndNoPlaintext(t *testing.T) {
	const objectCount, copyCount = 24, 6
	sizes := []int{1 << 10, 30 << 10, 300 << 10, 2 << 20}
	f, bodies := startFixture(t, 0), map[string][]byte{}
	var samples [][]byte
	for index := range objectCount {
		body := makeBody(index, sizes[index%len(sizes)])
		bodies[fmt.Sprint(index)], samples = body, append(samples, body[:32])
		f.RequireNoError(f.putObject(fmt.Sprint(index), body))
	}
	for round := range 2 { // The first deletes bodies in the log, and the second packed ones.
		f.WaitUntilDrained()
		for index := round; index < objectCount; index += 3 {
			f.RequireNoError(f.client.RemoveObject(t.Context(), bucket, fmt.Sprint(index), minio.RemoveObjectOptions{}))
			delete(bodies, fmt.Sprint(index))
		}
		f.RunCommand("compact")

		liveBytes, diskBytes := 0, 0
		for _, body := range bodies {
			liveBytes += len(body)
		}
		f.visitDataFiles(func(path string, content []byte) {
			diskBytes += len(content)
			for index, sample := range samples {
				if bytes.Contains(content, sample) {
					t.Errorf("%s holds plaintext of object %d", path, index)
				}
			}
		})
		if limit := copyCount * liveBytes * 103 / 100; diskBytes > limit {
			t.Errorf("round %d: the disks hold %d bytes for %d live bytes, expected at most %d", round, diskBytes, liveBytes, limit)
		}
	}
	for _, cluster := range topology.Clusters {
		f.client = f.NewClient(f.GetEndpoints(cluster)[0])
		for key, body := range bodies {
			f.requireContent(f.openObject(key), body)
		}
	}

	f.KillNode(f.nodes[2])
	if output, err := f.TryCommand("compact"); err == nil || !strings.Contains(fmt.Sprint(output, err), "node "+f.nodes[2].String()) {
		t.Errorf("compact with a node down returned %v and %q, expected an error that names the node", err, output)
	}
}
