//go:build interop

package interop

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

// nginxConfiguration takes the directory, the socket, the origin and the user. It also caches errors, as is common.
const nginxConfiguration = `daemon off; master_process off; pid %[1]s/pid; user %[4]s; events {}
http {
  access_log off;
  client_body_temp_path %[1]s/body; proxy_temp_path %[1]s/proxy; fastcgi_temp_path %[1]s/other; uwsgi_temp_path %[1]s/other; scgi_temp_path %[1]s/other;
  proxy_cache_path %[1]s/cache keys_zone=photos:1m;
  server {
    listen %[2]s;
    location / { proxy_pass %[3]s; proxy_http_version 1.1; proxy_cache photos; proxy_cache_valid any 1h; add_header X-Cache $upstream_cache_status always; }
  }
}`

// startNginx returns the URL of a cache in front of origin.
func startNginx(t *testing.T, origin string) string {
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	socket := require.Value(listener.(*net.TCPListener).File())
	defer socket.Close()
	directory := t.TempDir()
	path := filepath.Join(directory, "nginx.conf")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, nginxConfiguration, directory, listener.Addr(), origin, require.Value(user.Current()).Username), 0o600))
	command := exec.CommandContext(t.Context(), "nginx", "-e", "stderr", "-c", path)
	command.Env, command.ExtraFiles, command.Stderr = append(os.Environ(), "NGINX=3;"), []*os.File{socket}, t.Output() // nginx inherits the listed sockets.
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	return "http://" + listener.Addr().String()
}

func TestNginxForgetsWhatADrainChanges(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{ManualFailover: true})
	cluster.RunCommand("settings", "--stale-cache-lifetime", "3s")
	client, cacheURL := cluster.NewClient(cluster.GetEndpoint()), startNginx(t, cluster.GetEndpoint())
	putObject := func(key, body, acl string) {
		options := minio.PutObjectOptions{CacheControl: "public, max-age=86400", UserMetadata: map[string]string{"x-amz-acl": acl}}
		require.Value(client.PutObject(t.Context(), "photos", key, strings.NewReader(body), int64(len(body)), options))
	}
	readCache := func(key string) (answer string, isHit bool) {
		response, err := http.Get(cacheURL + "/photos/" + key)
		require.NoError(t, err)
		defer response.Body.Close()
		if answer = response.Status; response.StatusCode == http.StatusOK {
			answer = string(require.Value(io.ReadAll(response.Body)))
		}
		return answer, response.Header.Get("X-Cache") == "HIT"
	}
	const forbidden = "403 Forbidden"
	answers := map[string]struct{ stale, final string }{
		"overwritten": {"original", "redacted"}, "revoked": {"original", forbidden}, "deleted": {"original", forbidden}, "created": {forbidden, "new"},
	}

	require.NoError(t, client.MakeBucket(t.Context(), "photos", minio.MakeBucketOptions{}))
	for _, key := range []string{"overwritten", "revoked", "deleted"} {
		putObject(key, "original", "public-read")
	}
	cluster.WaitUntilDrained()
	cluster.CutLink()
	putObject("overwritten", "redacted", "public-read")
	putObject("revoked", "original", "private")
	putObject("created", "new", "public-read")
	require.NoError(t, client.RemoveObject(t.Context(), "photos", "deleted", minio.RemoveObjectOptions{}))
	cluster.StopCluster(topology.ClusterA)
	cluster.FailOver(topology.ClusterB)
	cluster.WaitUntilRoutedTo(cluster.GetEndpoint(), topology.ClusterB)
	for key, expected := range answers {
		cluster.WaitUntil("nginx has the stale answer for "+key, func() bool {
			answer, isHit := readCache(key)
			return answer == expected.stale && isHit == (answer != forbidden)
		})
	}

	cluster.HealLink()
	cluster.BootCluster(topology.ClusterA)
	cluster.WaitUntilDrained()
	for key, expected := range answers {
		cluster.WaitUntil("nginx has the final answer for "+key, func() bool {
			answer, isHit := readCache(key)
			return answer == expected.final && isHit
		})
	}
}
