//go:build long

package scenario

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/tools/testcluster"
)

// TestInitServerAndWitnessFormDeployment follows docs/deployment.md: each node gets only its own files.
func TestInitServerAndWitnessFormDeployment(t *testing.T) {
	s := newShell(t)
	reservation, err := devcluster.ReserveFreePorts(3)
	if err != nil {
		t.Fatal(err)
	}
	defer reservation.Close()
	basePort := reservation.Addr().(*net.TCPAddr).Port
	var hosts strings.Builder
	for index, site := range []string{"a", "a", "a", "b", "b", "b", "witness"} {
		fmt.Fprintf(&hosts, "%s 127.0.0.1:%d rack%d\n", site, basePort+1+3*index, index%3)
	}
	if err := errors.Join(os.Mkdir(s.directory, 0o700), os.WriteFile(filepath.Join(s.directory, "hosts"), []byte(hosts.String()), 0o600)); err != nil {
		t.Fatal(err)
	}
	s.runLine(`cd "$D"; epochstore init --hosts hosts --dir operator --data-dir data --https`)
	s.requireFailure(`cd "$D"; epochstore init --hosts hosts --dir operator`, "already exists")
	s.requireFailure(`cd "$D"; epochstore server --config operator/epochstore.toml --node a7`, "no node named a7")

	file, err := config.Load(filepath.Join(s.directory, "operator", config.FileName))
	if err != nil {
		t.Fatal(err)
	}
	var processes []*exec.Cmd
	for _, node := range file.Nodes {
		command, configuration, keys := "server", config.FileName, "s3.* secrets.key"
		if node.S3Address == "" {
			command, configuration, keys = "witness", config.WitnessFileName, ""
		}
		processes = append(processes, s.startLine(fmt.Sprintf(`cd "$D"; mkdir -p %[1]s/certificates
			cp operator/%[3]s %[1]s/epochstore.toml
			(cd operator/certificates; cp ca.crt %[1]s.* %[4]s ../../%[1]s/certificates)
			exec epochstore %[2]s --config %[1]s/epochstore.toml --node %[1]s`, node.Name, command, configuration, keys), "node started"))
	}
	s.requireFailure(`cd "$D"; epochstore server --config a0/epochstore.toml --node a0`, "another process")

	s.runLine(`epochstore failover --to b --config "$D/operator/epochstore.toml"`)
	client := testcluster.NewClient(t, file, file.GetEndpoints(clusterB)[0])
	if err := client.MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{}); err != nil {
		t.Fatal(err)
	}
	if _, err := client.PutObject(t.Context(), bucket, "key", strings.NewReader("body"), 4, minio.PutObjectOptions{}); err != nil {
		t.Fatal(err)
	}
	for _, process := range processes {
		if err := process.Process.Signal(syscall.SIGTERM); err != nil {
			t.Error(err)
		}
	}
	for index, process := range processes {
		if err := process.Wait(); err != nil {
			t.Errorf("node %s after SIGTERM: %v", file.Nodes[index].Name, err)
		}
	}
}
