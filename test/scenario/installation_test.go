//go:build long || interop

package scenario

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

// installation follows docs/deployment.md on one machine. The directory "operator" holds the output of
// init, and a directory with a node's name stands for /etc/epochstore on its host.
type installation struct {
	shell
	file      *config.File
	sparePort int // The first of three reserved ports that no node uses.
	processes map[topology.NodeID]*exec.Cmd
}

// newInstallation writes the host list to the file "hosts".
func newInstallation(t *testing.T) *installation {
	n := &installation{shell: newShell(t), processes: map[topology.NodeID]*exec.Cmd{}}
	reservation, err := devcluster.ReserveFreePorts(4)
	n.requireNoError(err)
	t.Cleanup(func() { _ = reservation.Close() })
	n.sparePort = reservation.Addr().(*net.TCPAddr).Port + 1
	var hosts strings.Builder
	for index, site := range []string{"a", "a", "a", "b", "b", "b", "witness"} {
		fmt.Fprintf(&hosts, "%s 127.0.0.1:%d rack%d\n", site, n.sparePort, index%3)
		n.sparePort += 3
	}
	n.requireNoError(os.Mkdir(n.directory, 0o700))
	n.requireNoError(os.WriteFile(filepath.Join(n.directory, "hosts"), []byte(hosts.String()), 0o600))
	return n
}

func (n *installation) requireNoError(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

// runInit generates the deployment, and gives each node its files.
func (n *installation) runInit(flags string) {
	n.t.Helper()
	n.runLine(`cd "$D"; epochstore init --hosts hosts --dir operator --data-dir data ` + flags)
	var err error
	n.file, err = config.Load(filepath.Join(n.directory, "operator", config.FileName))
	n.requireNoError(err)
	for _, node := range n.file.Nodes {
		n.copyFiles(node.Name)
	}
}

// copyFiles gives a node only the files that it is documented to need.
func (n *installation) copyFiles(id topology.NodeID) {
	n.t.Helper()
	unit, configuration, keys := "epochstore@.service", config.FileName, "s3.crt s3.key secrets.key"
	if id.GetSite() == topology.Witness {
		unit, configuration, keys = "epochstore-witness@.service", config.WitnessFileName, ""
	}
	n.runLine(fmt.Sprintf(`cd "$D"; mkdir -p %[1]s/certificates
		cp operator/%[2]s %[1]s/unit
		cp operator/%[3]s %[1]s/epochstore.toml
		cd operator/certificates; cp ca.crt %[1]s.* %[4]s master-%[5]s.key ../../%[1]s/certificates`, id, unit, configuration, keys, id.GetSite()))
}

// formatStartLine returns a line that runs the ExecStart command of the node's unit.
func formatStartLine(id topology.NodeID) string {
	return fmt.Sprintf(`cd "$D"; exec $(sed -n 's|/etc/epochstore|%[1]s|; s|%%i|%[1]s|; s|^ExecStart=/usr/local/bin/||p' %[1]s/unit)`, id)
}

func (n *installation) startNodes() {
	n.t.Helper()
	for _, node := range n.file.Nodes {
		n.processes[node.Name] = n.startLine(formatStartLine(node.Name), "node started")
	}
	n.runLine(`cd "$D"; epochstore bootstrap --config operator/epochstore.toml`)
}

// waitUntilHealthy returns when the named health check passes at endpoint.
func (n *installation) waitUntilHealthy(endpoint, check string) {
	n.t.Helper()
	client := http.Client{Transport: testcluster.NewTransport(n.t, n.file)}
	n.waitUntil(endpoint+" is "+check, func() bool {
		response, err := client.Get(endpoint + "/_epochstore/health/" + check)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
}
