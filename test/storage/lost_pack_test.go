//go:build long

package storage

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestUnreadablePacksAreHealedFromTheOtherCluster(t *testing.T) {
	f := startFixtureWith(t, devcluster.Options{PackAgeSeconds: 1})
	bodies := [][]byte{makeBody(0, 3000), makeBody(1, 300<<10), makeBody(2, 3<<20)}
	requireBodies := func() {
		for index, body := range bodies {
			f.requireContent(f.openObject(fmt.Sprint(index)), body)
		}
	}
	for index, body := range bodies {
		f.RequireNoError(f.putObject(fmt.Sprint(index), body))
	}
	f.WaitUntilDrained()
	const packedCopyCount = 2 * (1 + 1 + 3)
	f.WaitUntil("every body is packed", func() bool { return f.verifyBodies().CopyCount == packedCopyCount })
	time.Sleep(time.Second) // The last fragments may follow the commit.
	for _, node := range f.nodes {
		f.RequireNoError(filepath.WalkDir(f.ListPackDirectories(node)[0], func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || filepath.Dir(path) == f.ListPackDirectories(node)[0] {
				return err
			}
			return os.Truncate(path, 0)
		}))
	}

	requireBodies()
	f.WaitUntil("cluster a can read every body", func() bool { return f.verifyBodies().UnreadableCount == 0 })
	f.StopCluster(topology.ClusterB)
	requireBodies()
	if !slices.ContainsFunc(f.nodes, func(node topology.NodeID) bool {
		return f.countLogLines(node, "replacing unreadable packed bodies") > 0
	}) {
		t.Error("no node replaced a packed body")
	}
}
