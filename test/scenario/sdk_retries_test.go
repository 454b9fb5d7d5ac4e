//go:build interop

package scenario

import (
	"bufio"
	"os"
	"os/exec"
	"testing"

	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
)

// The SDK makes three attempts, and its retry quota covers fewer requests than are in flight unless the error is a throttling one.
func TestSDKSeesNoErrorIfThePrimaryFreezesAndItsSuccessorFails(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{})
	endpoint := cluster.StartHAProxy()
	cluster.WaitUntilRoutedTo(endpoint, clusterA)
	client := exec.CommandContext(cluster.NewContext(), "python3", "testdata/upload_until_input_ends.py")
	client.Env = append(cluster.GetEnvironment(),
		"PATH="+os.Getenv("PATH"), "HOME="+t.TempDir(), "AWS_EC2_METADATA_DISABLED=true", "AWS_ENDPOINT_URL="+endpoint, "AWS_NEW_RETRIES_2026=true")
	client.Stderr = t.Output()
	input, epochs := require.Value(client.StdinPipe()), bufio.NewScanner(require.Value(client.StdoutPipe()))
	require.NoError(t, client.Start())
	waitForEpoch := func(expected string) {
		t.Helper()
		if !epochs.Scan() || epochs.Text() != expected {
			t.Fatalf("the client reported epoch %q, expected %s", epochs.Text(), expected)
		}
	}

	waitForEpoch("1")
	for _, id := range cluster.ListNodes(clusterA) {
		require.NoError(t, cluster.PauseNode(id))
	}
	waitForEpoch("2")
	cluster.StopCluster(clusterA)
	cluster.BootCluster(clusterA)
	cluster.WaitUntil("epoch 1 is drained", func() bool { return len(cluster.GetStatus().UndrainedEpochs) == 0 })
	cluster.StopCluster(clusterB)
	waitForEpoch("3")
	require.NoError(t, input.Close())
	require.NoError(t, client.Wait())
}
