package scenario

import (
	"bytes"
	"crypto/subtle"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack/disk"
	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/faultinject"
	"github.com/epochstore/epochstore/internal/topology"
)

// These tests cover replication defects that other object stores have had.

func TestRepeatedChangesCoalesceInBacklog(t *testing.T) {
	f := startFixture(t)
	f.CutLink()
	for index := range 100 {
		f.applyChanges(clusterA, "hot", uploadObject(fmt.Sprint(index)), setTag(fmt.Sprint(index)))
	}
	f.requireBacklog(clusterA, 1)
	f.HealLink()
	f.requireConvergence(map[string]objectState{"hot": {body: "99", tag: "99"}})
}

// replaceOnDisk overwrites the start of text with replacement in the log of node id.
func (f *fixture) replaceOnDisk(id topology.NodeID, text, replacement string) {
	f.t.Helper()
	paths, err := filepath.Glob(filepath.Join(f.GetSegmentDirectory(id), "*"))
	f.RequireNoError(err)
	files := require.Value(f.OpenDataFiles(id))
	for _, path := range paths {
		content, err := atomicfile.Read(files, path)
		f.RequireNoError(err)
		if offset := bytes.Index(content, []byte(text)); offset >= 0 {
			mask := make([]byte, len(replacement))
			subtle.XORBytes(mask, []byte(replacement), content[offset:])
			f.RequireNoError(faultinject.FlipBits(files, path, offset, mask...))
			return
		}
	}
	f.t.Fatalf("the log of node %s does not contain %q", id, text)
}

func (f *fixture) invertFirstBytes(paths []string) {
	for _, path := range paths {
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		f.RequireNoError(err)
		first := make([]byte, 1)
		_, readError := file.ReadAt(first, 0)
		_, err = file.WriteAt([]byte{^first[0]}, 0)
		f.RequireNoError(errors.Join(readError, err, file.Close()))
	}
}

func TestUnshippableObjectStallsNoOther(t *testing.T) {
	const intact, corrupt = "the intact marker", "a corrupt marker!"
	f := startFixture(t)
	f.CutLink()
	damagedVideo := objectState{body: strings.Repeat("d", videoSize)}
	f.applyChanges(clusterA, "damaged video", uploadObject(damagedVideo.body))
	var fragments []string
	for _, id := range f.ListNodes(clusterA) {
		f.WaitUntil("each node has a fragment", func() bool {
			paths, err := filepath.Glob(filepath.Join(f.GetConfig().GetDefaultPackDirectory(id), disk.FragmentDirectory, "*", "*"))
			f.RequireNoError(err)
			fragments = append(fragments, paths...)
			return len(paths) > 0
		})
	}
	damaged := objectState{body: intact + strings.Repeat("d", 30<<10)} // The content pipeline reads it from the log.
	f.applyChanges(clusterA, "damaged", uploadObject(damaged.body))
	// The other objects follow it in the backlog. The photos also evict it from the 16 MiB that each log caches.
	expected := map[string]objectState{}
	f.uploadVideos(clusterA, expected)
	for index := range 320 {
		key := fmt.Sprint("photo", index)
		expected[key] = objectState{body: key + strings.Repeat("p", 60<<10)}
		f.applyChanges(clusterA, key, uploadObject(expected[key].body))
	}
	for _, id := range f.ListNodes(clusterA) {
		f.replaceOnDisk(id, intact, corrupt)
	}
	f.invertFirstBytes(fragments)

	f.HealLink()
	f.WaitUntil("only the damaged objects are unshipped", func() bool { return f.GetStatus().GetBacklog(clusterA) == 2 })
	for key, expectedState := range expected {
		if f.readState(clusterB, key) != expectedState {
			t.Errorf("key %q has not reached b", key)
		}
	}
	for _, key := range []string{"damaged", "damaged video"} {
		if state := f.readState(clusterB, key); state != (objectState{}) {
			t.Errorf("b has %q, whose every replica is corrupt: %+.40v", key, state)
		}
	}

	for _, id := range f.ListNodes(clusterA) {
		f.replaceOnDisk(id, corrupt, intact)
	}
	f.invertFirstBytes(fragments)
	expected["damaged"], expected["damaged video"] = damaged, damagedVideo
	f.requireConvergence(expected)
}

func TestTagRemovalAndEditsReplicateInBothDirections(t *testing.T) {
	f := startFixture(t)
	for _, key := range []string{"untagged on a", "untagged on b", "edited on b"} {
		f.applyChanges(clusterA, key, uploadObject("body"), setTag("a"))
	}
	f.WaitUntilDrained()
	f.applyChanges(clusterA, "untagged on a", removeTags)
	f.WaitUntilDrained()
	f.FailOver(clusterB)
	f.applyChanges(clusterB, "untagged on b", removeTags)
	f.applyChanges(clusterB, "edited on b", setTag("b"), setACL("public-read"))
	f.requireConvergence(map[string]objectState{
		"untagged on a": {body: "body"},
		"untagged on b": {body: "body"},
		"edited on b":   {body: "body", tag: "b", isPublic: true},
	})
}

func TestUnusualKeysReplicateByteForByte(t *testing.T) {
	f := startFixture(t)
	expected := map[string]objectState{}
	for _, key := range []string{
		"a#b", "a%b", "a%2Fb", "a+b", "a b", " a ", "a?b=c&d", "a:b", "a/b", "a//b", "/a", "a/../b", "..", "./a", "a/", "a//",
		`a\b`, "a<&>\"'b", "a\tb", "caf\u00e9", "cafe\u0301", "写真/🙂", strings.Repeat("k", 1024),
	} {
		f.applyChanges(clusterA, key, uploadObject("body of "+key), setTag("tag"))
		expected[key] = objectState{body: "body of " + key, tag: "tag"}
	}
	f.requireConvergence(expected)
}

func TestStatusNeverReportsDrainedWhileShardIsUnreachable(t *testing.T) {
	f := startFixture(t)
	f.CutLink()
	f.applyChanges(clusterA, "unshipped", uploadObject("body"))
	f.StopCluster(clusterA)
	f.FailOver(clusterB)
	f.HealLink()
	requireUndrained := func() {
		t.Helper()
		status := f.GetStatus()
		if status.GetBacklog(clusterA) != -1 || len(status.UndrainedEpochs) != 1 || status.UndrainedEpochs[0] != object.Epoch(1) {
			t.Fatalf("status is %+v, expected an unknown backlog on a and epoch 1 undrained", status)
		}
		if output, err := f.TryCommand("verify"); err == nil {
			t.Fatalf("verify succeeded while a is unreachable:\n%s", output)
		}
	}
	requireUndrained()

	// One node of three answers, but no shard has a quorum.
	f.RequireNoError(f.StartNode(topology.NewNodeID(clusterA, 0)))
	f.RequireNoError(f.WaitUntilLive(f.NewContext(), clusterA))
	requireUndrained()

	f.BootCluster(clusterA)
	f.requireConvergence(map[string]objectState{"unshipped": {body: "body"}})
}
