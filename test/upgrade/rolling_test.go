//go:build long

package upgrade

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

const nextReleaseName = "next-release"

// nextReleasePatches turn this build into a release with one more cluster version. It appends
// a field to the content of every record, and logs the writes of keys under "next/" with a new command kind.
var nextReleasePatches = map[string][]string{
	"internal/release/release.go": {
		"var name string", `var name = "` + nextReleaseName + `"`,
		"MaxClusterVersion = ", "MaxClusterVersion = 1 + ",
	},
	"internal/object/codec_gen.go": {
		"func (z *Content) MarshalMsg(", `func (z *Content) MarshalMsg(b []byte) ([]byte, error) {
			o, err := z.marshalKnownFields(b)
			o[len(b)]++
			return msgp.AppendString(o, "new field"), err
		}
		func (z *Content) marshalKnownFields(`,
	},
	"internal/shard/command.go": {
		"func (*Write) getKind()", `func (w *Write) getKind() commandKind {
			if w.Key.Name > "next/" && w.Key.Name < "next0" {
				return 200
			}
			return kindWrite
		}
		func (*Write) getKnownKind()`,
		"[...]func() Command{", "[...]func() Command{200: func() Command { return new(Write) },",
	},
	"internal/shard/validate.go": {
		"func (w *Write) validate(", `func (w *Write) GetClusterVersion() release.ClusterVersion {
			if w.getKind() != kindWrite {
				return release.MaxClusterVersion
			}
			return 0
		}
		func (w *Write) validate(`,
	},
}

func buildNextRelease(t *testing.T) (binary string) {
	const repositoryRoot = "../.."
	directory, replacements := t.TempDir(), map[string]string{}
	for path, pairs := range nextReleasePatches {
		source, err := os.ReadFile(filepath.Join(repositoryRoot, path))
		for pair := range slices.Chunk(pairs, 2) {
			if count := strings.Count(string(source), pair[0]); count != 1 {
				t.Fatalf("%s has %d occurrences of %q, expected 1 (read error: %v)", path, count, pair[0], err)
			}
		}
		replacements[path] = filepath.Join(directory, filepath.Base(path))
		require.NoError(t, os.WriteFile(replacements[path], []byte(strings.NewReplacer(pairs...).Replace(string(source))), 0o600))
	}
	binary, overlayPath := filepath.Join(directory, "epochstore"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, errors.Join(err, os.WriteFile(overlayPath, overlay, 0o600)))
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-C", repositoryRoot, "-overlay", overlayPath, "-o", binary, "./cmd/epochstore").CombinedOutput(); err != nil {
		t.Fatalf("build the next release: %v\n%s", err, output)
	}
	return binary
}

func TestNodesUpgradeOneAtATimeAndRollBackUntilTheLast(t *testing.T) {
	t.Parallel()
	current, next, installed := testcluster.GetBinary(t), buildNextRelease(t), filepath.Join(t.TempDir(), "epochstore")
	installBinary := func(binary string) {
		require.NoError(t, errors.Join(os.RemoveAll(installed), os.Symlink(binary, installed)))
	}
	installBinary(current)
	cluster := testcluster.Start(t, devcluster.Options{Binary: installed, ManualFailover: true})
	a, b := newRootClient(t, cluster.GetConfig(), clusterA), newRootClient(t, cluster.GetConfig(), clusterB)
	a.requireSuccess(http.MethodPut, "photos", "")
	expected := map[string]objectState{}
	putObject := func(c client, path string) {
		c.putObject(path, mediumSize)
		expected[path] = objectState{body: makeBody(path, mediumSize)}
	}
	restartNode := func(id topology.NodeID, binary string) {
		installBinary(binary)
		if cluster.GetPID(id) != 0 {
			require.NoError(t, cluster.TerminateNode(cluster.NewContext(), id))
		}
		require.NoError(t, errors.Join(cluster.StartNode(id), cluster.WaitUntilWritable(cluster.NewContext(), clusterA)))
		cluster.WaitUntilHealthy()
		for _, endpoint := range cluster.GetEndpoints(clusterA) {
			putObject(client{t, endpoint, a.key}, fmt.Sprint("photos/", len(expected)))
		}
	}
	getStatus := func() (status admin.Status) {
		require.NoError(t, json.Unmarshal([]byte(cluster.RunCommand("status", "--json")), &status))
		return status
	}

	nodes := cluster.ListNodes(topology.Witness, clusterA, clusterB)
	first, last := topology.NewNodeID(clusterA, 0), topology.NewNodeID(clusterA, 2)
	for _, id := range nodes {
		if id != last {
			restartNode(id, next)
		}
	}
	for _, node := range getStatus().Nodes {
		if (node.Release == nextReleaseName) == (node.ID == last) {
			t.Errorf("node %s has release %q, expected %s on all nodes but %s", node.ID, node.Release, nextReleaseName, last)
		}
	}
	if text := cluster.RunCommand("status"); !strings.Contains(text, nextReleaseName) {
		t.Errorf("status does not name the release %s:\n%s", nextReleaseName, text)
	}
	for index := range 20 { // These keys reach leaders of both releases.
		if received := a.sendRequest(http.MethodPut, fmt.Sprint("photos/next/", index), ""); received.status != http.StatusServiceUnavailable {
			t.Fatalf("a write of the new kind returned status %d while node %s cannot apply it, expected 503", received.status, last)
		}
	}
	require.NoError(t, cluster.TerminateNode(cluster.NewContext(), last))
	time.Sleep(3 * time.Second)
	if version := getStatus().ClusterVersion; version != release.MaxClusterVersion {
		t.Fatalf("the cluster version is %d while node %s is down, expected %d", version, last, release.MaxClusterVersion)
	}
	restartNode(last, current)
	restartNode(first, current)
	checkObjects(a, expected)

	restartNode(first, next)
	restartNode(last, next)
	cluster.WaitUntil("a write of the new kind succeeds", func() bool { return a.sendRequest(http.MethodPut, "photos/next/key", "").status == http.StatusOK })
	putObject(a, "photos/next/key")
	cluster.WaitUntilDrained()
	checkObjects(a, expected)
	checkObjects(b, expected)
	cluster.RunCommand("verify")

	cluster.KillNode(last)
	output, err := exec.CommandContext(cluster.NewContext(), current, "server", "--config", cluster.GetConfig().Path, "--node", last.String()).CombinedOutput()
	if message := fmt.Sprint("the cluster version is ", release.MaxClusterVersion+1); err == nil || !strings.Contains(string(output), message) {
		t.Errorf("a late rollback ended with %v, expected a refusal with %q:\n%s", err, message, output)
	}
}
