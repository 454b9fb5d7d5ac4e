package testcluster

import (
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/epochstore/epochstore/internal/deploy"
	"github.com/epochstore/epochstore/internal/topology"
)

// StartHAProxy runs the generated configuration on a free port as the current user, and returns its URL.
func (c *Cluster) StartHAProxy() string {
	c.t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	c.RequireNoError(err)
	defer listener.Close()
	socket, err := listener.(*net.TCPListener).File()
	c.RequireNoError(err)
	defer socket.Close()

	c.RunCommand("generate")
	path := filepath.Join(filepath.Dir(c.GetConfig().Path), deploy.HAProxyFileName)
	generated, err := os.ReadFile(path)
	c.RequireNoError(err)
	text := strings.NewReplacer("user haproxy", "", "group haproxy", "").Replace(string(generated))
	text = regexp.MustCompile(`bind :\d+`).ReplaceAllString(text, "bind fd@3")
	c.RequireNoError(os.WriteFile(path, []byte(text), 0o600))

	command := exec.CommandContext(c.t.Context(), "haproxy", "-db", "-f", path)
	command.ExtraFiles, command.Stderr = []*os.File{socket}, c.t.Output()
	c.RequireNoError(command.Start())
	c.t.Cleanup(func() { _ = command.Wait() })
	return c.GetConfig().GetS3Scheme() + "://" + listener.Addr().String()
}

// WaitUntilRoutedTo returns when cluster has answered a whole round of requests to endpoint.
func (c *Cluster) WaitUntilRoutedTo(endpoint string, cluster topology.Site) {
	c.t.Helper()
	client, consecutiveCount := http.Client{Transport: c.NewTransport()}, 0
	c.WaitUntil("the load balancer sends every request to "+cluster.String(), func() bool {
		response, err := client.Get(endpoint + "/_epochstore/health/live")
		c.RequireNoError(err)
		defer response.Body.Close()
		if consecutiveCount++; response.Header.Get("X-Epochstore-Cluster") != cluster.String() {
			consecutiveCount = 0
		}
		return consecutiveCount > len(c.GetConfig().Nodes)
	})
}
