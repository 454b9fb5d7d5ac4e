//go:build interop

package interop

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

const batchJobFormat = `replicate:
  apiVersion: v1
  source: {type: minio, bucket: old, snowball: {disable: true}}
  target: {type: s3, bucket: %q, endpoint: %q, credentials: {accessKey: %q, secretKey: %q}}
`

// startMinIO returns the endpoint of a server that accepts the deployment's root key. Its alias in mc is "source".
func (s *session) startMinIO() string {
	directory, listener, root := s.t.TempDir(), require.Value(net.Listen("tcp", "127.0.0.1:0")), s.cluster.GetConfig().Root
	s.requireNoError(listener.Close())
	server := exec.CommandContext(s.t.Context(), "minio", "server", "--quiet", "--address", listener.Addr().String(), filepath.Join(directory, "data"))
	server.Env = []string{
		"HOME=" + directory, "MINIO_ROOT_USER=" + root.AccessKey, "MINIO_ROOT_PASSWORD=" + root.SecretKey,
		"MINIO_UPDATE=off", "MINIO_BROWSER=off", "MINIO_CALLHOME_ENABLE=off",
	}
	s.requireNoError(server.Start())
	s.t.Cleanup(func() { _ = server.Wait() }) // The end of the test has killed it.
	endpoint := "http://" + listener.Addr().String()
	client := s.cluster.NewClient(endpoint)
	s.cluster.WaitUntil("MinIO serves", func() bool {
		_, err := client.ListBuckets(s.t.Context())
		return err == nil
	})
	s.runMC("alias", "set", "source", endpoint, root.AccessKey, root.SecretKey)
	return endpoint
}

// TestMinIOReplicatesABatchWithChecksums needs minio on PATH. It sends the checksum of a whole object with CreateMultipartUpload.
func TestMinIOReplicatesABatchWithChecksums(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{ManualFailover: true})
	s, root := newSession(t, cluster, cluster.GetEndpoints(topology.ClusterA)[0], t.TempDir(), "mc"), cluster.GetConfig().Root
	tree, jobPath := s.getTreePath(replicatedPrefix), filepath.Join(s.home, "job.yaml")
	createTree(t, tree)
	mc.createBucket(s)
	source := s.startMinIO()
	s.runMC("mb", "source/old")
	s.runProgram(nil, "aws", "--endpoint-url", source, "s3", "cp", "--recursive", "--checksum-algorithm", "CRC32", tree, "s3://old/"+replicatedPrefix)

	s.requireNoError(os.WriteFile(jobPath, fmt.Appendf(nil, batchJobFormat, s.bucket, s.endpoint, root.AccessKey, root.SecretKey), 0o600))
	s.runMC("batch", "start", "source", jobPath)
	cluster.WaitUntil("every object has arrived", func() bool { return strings.Count(s.runMC("ls", "--recursive", s.getURL()), "\n") == len(fileSizes) })
	output := t.TempDir()
	mc.downloadTree(s, replicatedPrefix, output)
	compareTrees(t, tree, output)
}
