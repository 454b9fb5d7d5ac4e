package scenario

import (
	"bufio"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

type printedEvent struct{ Key, Cursor string }

// startFeedBucket returns a deployment whose bucket photos has a feed, and a function that uploads to it.
func startFeedBucket(t *testing.T) (*testcluster.Cluster, func(site topology.Site, key string)) {
	cluster := testcluster.Start(t, devcluster.Options{ManualFailover: true})
	require.NoError(t, cluster.NewClient(cluster.GetEndpoint()).MakeBucket(t.Context(), "photos", minio.MakeBucketOptions{}))
	cluster.RunCommand("bucket", "set", "photos", "--feed", "on")
	return cluster, func(site topology.Site, key string) {
		require.Value(cluster.NewClient(cluster.GetEndpoints(site)[0]).PutObject(t.Context(), "photos", key, strings.NewReader(""), 0, minio.PutObjectOptions{}))
	}
}

func TestPipedChangesResumeAfterWhatTheConsumerHasApplied(t *testing.T) {
	t.Parallel()
	cluster, putObject := startFeedBucket(t)
	cursorPath := filepath.Join(t.TempDir(), "cursor")
	requireKeys := func(output string, expected ...string) (lastCursor string) {
		t.Helper()
		var keys []string
		for line := range strings.Lines(output) {
			var event printedEvent
			require.NoError(t, json.Unmarshal([]byte(line), &event))
			keys, lastCursor = append(keys, event.Key), event.Cursor
		}
		if slices.Sort(keys); !slices.Equal(keys, expected) {
			t.Fatalf("the command printed the keys %q, expected %q", keys, expected)
		}
		return lastCursor
	}
	readPipe := func() string { return cluster.RunCommand("changes", "photos", "--cursor-file", cursorPath) }
	putObject(topology.ClusterA, "first")
	requireKeys(readPipe(), "first") // The consumer fails before it has applied the event.
	require.NoError(t, os.WriteFile(cursorPath, []byte(requireKeys(readPipe(), "first")), 0o600))
	putObject(topology.ClusterA, "second")
	requireKeys(readPipe(), "second")

	// A file keeps its events, so the command stores the cursor.
	outputFile := require.Value(os.Create(filepath.Join(t.TempDir(), "events")))
	defer outputFile.Close()
	command := exec.CommandContext(cluster.NewContext(), testcluster.GetBinary(t), "changes", "photos", "--cursor-file", cursorPath)
	command.Env, command.Stdout = cluster.GetEnvironment(), outputFile
	require.NoError(t, command.Run())
	requireKeys(string(require.Value(os.ReadFile(outputFile.Name()))), "second")
	requireKeys(readPipe())
}

func TestFollowerOfChangesMovesToTheNewPrimary(t *testing.T) {
	t.Parallel()
	cluster, putObject := startFeedBucket(t)
	command := exec.CommandContext(cluster.NewContext(), testcluster.GetBinary(t), "changes", "photos", "--follow")
	command.Env = cluster.GetEnvironment()
	lines := bufio.NewScanner(require.Value(command.StdoutPipe()))
	require.NoError(t, command.Start())
	defer func() { _, _ = command.Process.Kill(), command.Wait() }()
	waitForKey := func(key string) {
		for lines.Scan() {
			if strings.Contains(lines.Text(), `"key":"`+key+`"`) {
				return
			}
		}
		t.Fatalf("the follower ended without an event of %q", key)
	}
	putObject(topology.ClusterA, "before")
	waitForKey("before")
	cluster.FailOver(topology.ClusterB)
	cluster.WaitUntilDrained()
	cluster.CutLink()
	putObject(topology.ClusterB, "after")
	waitForKey("after")
}

func TestPipedInventoryResumesWithinItsFirstPage(t *testing.T) {
	t.Parallel()
	cluster, putObject := startFeedBucket(t)
	cursorPath := filepath.Join(t.TempDir(), "cursor")
	arguments := []string{"changes", "photos", "--start", "inventory", "--cursor-file", cursorPath}
	for index := range 64 { // The first shard has a key, so the first page has an event.
		putObject(topology.ClusterA, strconv.Itoa(index))
	}
	var applied printedEvent // The consumer fails after this event.
	require.NoError(t, json.NewDecoder(strings.NewReader(cluster.RunCommand(arguments...))).Decode(&applied))
	require.NoError(t, cluster.NewClient(cluster.GetEndpoint()).RemoveObject(t.Context(), "photos", applied.Key, minio.RemoveObjectOptions{}))
	if output := cluster.RunCommand(arguments...); !strings.Contains(output, `"kind":"delete","key":"`+applied.Key+`"`) {
		t.Errorf("the restarted command printed no delete event of key %q", applied.Key)
	}

	require.NoError(t, os.Truncate(cursorPath, 0))
	command := exec.CommandContext(cluster.NewContext(), testcluster.GetBinary(t), arguments...)
	command.Env = cluster.GetEnvironment()
	if output, err := command.CombinedOutput(); err == nil || !strings.Contains(string(output), "is empty") {
		t.Errorf("an empty cursor file gives the error %v, expected a refusal", err)
	}
}

func TestPipedChangesFromNowResumeWithinTheirFirstPage(t *testing.T) {
	t.Parallel()
	cluster, putObject := startFeedBucket(t)
	cursorPath := filepath.Join(t.TempDir(), "cursor")
	arguments := []string{"changes", "photos", "--start", "now", "--cursor-file", cursorPath}
	command := exec.CommandContext(cluster.NewContext(), testcluster.GetBinary(t), append(arguments, "--follow")...)
	command.Env = cluster.GetEnvironment()
	output := require.Value(command.StdoutPipe())
	require.NoError(t, command.Start())
	events := make(chan printedEvent, 1)
	go func() {
		var event printedEvent
		_ = json.NewDecoder(output).Decode(&event) // A failure leaves the key empty.
		events <- event
	}()
	for index := 0; len(events) == 0; index++ { // Only the uploads after the command's start have an event.
		putObject(topology.ClusterA, strconv.Itoa(index))
	}
	unapplied := <-events // The consumer fails before it has applied this event.
	require.NoError(t, command.Process.Kill())
	_ = command.Wait() // It reports the signal.
	if output := cluster.RunCommand(arguments...); !strings.Contains(output, `"kind":"put","key":"`+unapplied.Key+`"`) {
		t.Errorf("the restarted command printed no put event of key %q", unapplied.Key)
	}
}
