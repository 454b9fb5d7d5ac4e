//go:build interop

package deploy

import (
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/tools/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestOnlyCopyOutlastsServerTimeout(t *testing.T) {
	slowNode := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut {
			time.Sleep(2 * time.Second)
		}
	}))
	defer slowNode.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	socket, err := listener.(*net.TCPListener).File()
	require.NoError(t, err)
	defer socket.Close()

	directory := t.TempDir()
	require.NoError(t, WriteFiles(&config.File{
		S3:    config.S3{LoadBalancerAddress: "fd@3"},
		Nodes: []config.Node{{Name: topology.NewNodeID(topology.ClusterA, 0), S3Address: slowNode.Listener.Addr().String()}},
	}, directory))
	edits := strings.NewReplacer("user haproxy", "", "group haproxy", "", "timeout server 60s", "timeout server 200ms")
	path := filepath.Join(directory, HAProxyFileName)
	require.NoError(t, os.WriteFile(path, []byte(edits.Replace(readFile(t, directory, HAProxyFileName))), 0o600))
	command := exec.CommandContext(t.Context(), "haproxy", "-db", "-f", path)
	command.ExtraFiles, command.Stderr = []*os.File{socket}, t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })

	client := http.Client{Timeout: time.Minute}
	for header, expected := range map[string]int{"x-amz-copy-source": http.StatusOK, "x-amz-meta-title": http.StatusGatewayTimeout} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, "http://"+listener.Addr().String()+"/photos/copy", http.NoBody)
		require.NoError(t, err)
		request.Header.Set(header, "photos/source")
		response, err := client.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		if response.StatusCode != expected {
			t.Errorf("a slow PUT with %s got status %d, expected %d", header, response.StatusCode, expected)
		}
	}
}
