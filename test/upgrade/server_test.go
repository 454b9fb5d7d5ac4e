package upgrade

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

// The nodes of a test cluster replace the network of the server command.
func TestServerCommandConvertsADirectoryOfTheFirstRelease(t *testing.T) {
	t.Parallel()
	directory, _ := extractFixture(t, "1.0.0")
	file, id := require.Value(config.Load(filepath.Join(directory, config.FileName))), topology.NewNodeID(clusterA, 0)
	identityPath := filepath.Join(file.GetDataDirectory(id), "identity.json")
	released := require.Value(os.ReadFile(identityPath))

	var output bytes.Buffer
	server := exec.CommandContext(t.Context(), testcluster.GetBinary(t), "server", "--config", file.Path, "--node", id.String())
	server.Stderr = &output
	require.NoError(t, server.Start())
	exited := make(chan error, 1)
	go func() { exited <- server.Wait() }()
	for bytes.Equal(require.Value(os.ReadFile(identityPath)), released) {
		select {
		case err := <-exited:
			t.Fatalf("the server ended with %v:\n%s", err, &output)
		case <-time.After(10 * time.Millisecond):
		}
	}
	require.NoError(t, server.Process.Kill())
	t.Log("the server ended with", <-exited)
}
