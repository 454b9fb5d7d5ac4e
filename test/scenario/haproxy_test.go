//go:build interop

package scenario

import (
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/tools/devcluster"
)

// startHAProxy runs the example configuration, with only its addresses replaced, and returns its URL.
func (f *fixture) startHAProxy() string {
	f.t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	f.RequireNoError(err)
	defer listener.Close()
	socket, err := listener.(*net.TCPListener).File()
	f.RequireNoError(err)
	defer socket.Close()

	replacements := []string{"bind :9000", "bind fd@3"}
	for _, node := range f.GetConfig().Nodes {
		replacements = append(replacements, node.Name.String()+".example.com:9000", node.S3Address)
	}
	example, err := os.ReadFile("../../deploy/haproxy.cfg")
	f.RequireNoError(err)
	text := strings.NewReplacer(replacements...).Replace(string(example))
	if strings.Contains(text, ":9000") {
		f.t.Fatalf("the configuration has an address that the test does not replace:\n%s", text)
	}
	path := filepath.Join(f.t.TempDir(), "haproxy.cfg")
	f.RequireNoError(os.WriteFile(path, []byte(text), 0o600))

	command := exec.CommandContext(f.t.Context(), "haproxy", "-db", "-f", path)
	command.ExtraFiles, command.Stderr = []*os.File{socket}, f.t.Output()
	f.RequireNoError(command.Start())
	f.t.Cleanup(func() { _ = command.Wait() })
	return "http://" + listener.Addr().String()
}

// waitUntilRoutedTo returns when cluster has answered a whole round of requests to endpoint.
func (f *fixture) waitUntilRoutedTo(endpoint, cluster string) {
	f.t.Helper()
	streak := 0
	f.WaitUntil("HAProxy sends every request to "+cluster, func() bool {
		response, err := http.Get(endpoint + "/_epochstore/health/live")
		f.RequireNoError(err)
		defer response.Body.Close()
		if streak++; response.Header.Get("X-Epochstore-Cluster") != cluster {
			streak = 0
		}
		return streak > len(f.GetConfig().Nodes)
	})
}

func TestHAProxyFollowsPrimary(t *testing.T) {
	f := startFixtureWithOptions(t, devcluster.Options{})
	endpoint := f.startHAProxy()
	f.waitUntilRoutedTo(endpoint, "a")

	// Planned procedures fail no request.
	stopWriters := f.startWriters(endpoint)
	f.restartNodes(clusterA)
	f.RunCommand("switchover", "--to", "b")
	f.waitUntilRoutedTo(endpoint, "b")
	f.requireConvergence(stopWriters())

	f.StopCluster(clusterB)
	f.FailOver(clusterA)
	f.waitUntilRoutedTo(endpoint, "a")
	stopWriters = f.startWriters(endpoint)
	f.BootCluster(clusterB)
	f.requireConvergence(stopWriters())
}
