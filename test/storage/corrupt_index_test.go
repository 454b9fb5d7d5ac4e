package storage

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/storage/encryptedfs"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestNodeWithCorruptIndexRecoversFromPeers(t *testing.T) {
	checkIndexRecovery(t, damageEachTable(func(path string) error {
		content, err := os.ReadFile(path)
		if err != nil || len(content) <= encryptedfs.ContentOffset {
			return err
		}
		content[encryptedfs.ContentOffset] ^= 0xff // In the table's first data block.
		return os.WriteFile(path, content, 0o600)
	}))
}

// A damaged manifest has the same effect: Pebble reads the part before the damage, which names tables that it has since deleted.
func TestNodeWithMissingIndexFilesRecoversFromPeers(t *testing.T) {
	checkIndexRecovery(t, damageEachTable(os.Remove))
}

func TestNodeWithTruncatedIndexFilesRecoversFromPeers(t *testing.T) {
	checkIndexRecovery(t, damageEachTable(func(path string) error { return os.Truncate(path, encryptedfs.ContentOffset+100) }))
}

func TestNodeWithoutTheEncryptionHeadersOfItsIndexRecoversFromPeers(t *testing.T) {
	checkIndexRecovery(t, damageEachTable(func(path string) error {
		content, err := os.ReadFile(path)
		clear(content[:min(len(content), encryptedfs.ContentOffset)])
		return errors.Join(err, os.WriteFile(path, content, 0o600))
	}))
}

// indexDamage receives the paths of the sstables of a stopped node.
type indexDamage func(f *fixture, node topology.NodeID, paths []string)

func damageEachTable(damageTable func(path string) error) indexDamage {
	return func(f *fixture, _ topology.NodeID, paths []string) {
		for _, path := range paths {
			f.RequireNoError(damageTable(path))
		}
	}
}

func checkIndexRecovery(t *testing.T, damageIndex indexDamage) {
	const bodySize = smallSegmentSize / 8
	f := startFixture(t, smallSegmentSize)
	damaged := f.nodes[1] // The client uses node 0.
	findFiles := func(pattern string) []string {
		paths, err := filepath.Glob(filepath.Join(f.GetConfig().GetDataDirectory(damaged), pattern))
		f.RequireNoError(err)
		return paths
	}
	// A second table proves that the flush of the first has finished.
	const tablePattern = "replicas/rows/[0-9]*.sst"
	keyCount := 0
	f.WaitUntil("the index has two tables", func() bool {
		f.RequireNoError(f.putObject(fmt.Sprint(keyCount), makeBody(keyCount, bodySize)))
		keyCount++
		return keyCount > 40 && len(findFiles(tablePattern)) >= 2
	})
	f.KillNode(damaged)
	damageIndex(f, damaged, findFiles(tablePattern))

	// The node exits if it reads the block only after its start. A service manager then starts it again.
	f.WaitUntil("the node has salvaged its index", func() bool {
		if f.GetPID(damaged) == 0 {
			f.RequireNoError(f.StartNode(damaged))
		}
		return f.countLogLines(damaged, salvageMessage) > 0
	})
	f.WaitUntilHealthy()
	f.KillNode(f.nodes[2]) // Reads now need the recovered node.
	for index := range keyCount {
		f.requireContent(f.openObject(fmt.Sprint(index)), makeBody(index, bodySize))
	}
	f.RequireNoError(f.putObject("final", makeBody(0, bodySize)))
	if count := f.countLogLines(damaged, salvageMessage); count != 1 {
		t.Errorf("the node salvaged its index %d times, expected once", count)
	}
	f.WaitUntil("the node has deleted the damaged files", func() bool { return len(findFiles("corrupt-*")) == 0 })
}

const salvageMessage = "salvaging the index"

func (f *fixture) countLogLines(node topology.NodeID, message string) int {
	log, err := os.ReadFile(f.GetLogPath(node))
	f.RequireNoError(err)
	return strings.Count(string(log), message)
}
