package devcluster

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/node"
	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/tools/faultinject"
	"github.com/epochstore/epochstore/internal/topology"
)

// Each disk fault first kills the node, and leaves it stopped.

// WipeNode deletes the data directory and the pack disks of node id.
func (c *Cluster) WipeNode(id topology.NodeID) error {
	c.KillNode(id)
	for _, directory := range c.ListPackDirectories(id) {
		if err := os.RemoveAll(directory); err != nil {
			return err
		}
	}
	return os.RemoveAll(c.GetConfig().GetDataDirectory(id))
}

// CopyDisk saves a copy of the data directory of node id for RollBackDisk. It replaces an earlier copy.
func (c *Cluster) CopyDisk(id topology.NodeID) error {
	c.KillNode(id)
	return replaceDirectory(c.getPath(copyDirectory, id.String()), c.GetConfig().GetDataDirectory(id))
}

// RollBackDisk replaces the data directory of node id with the copy that CopyDisk saved.
func (c *Cluster) RollBackDisk(id topology.NodeID) error {
	source := c.getPath(copyDirectory, id.String())
	if _, err := os.Stat(source); err != nil {
		return fmt.Errorf("node %s has no disk copy: %w", id, err)
	}
	c.KillNode(id)
	return replaceDirectory(c.GetConfig().GetDataDirectory(id), source)
}

func replaceDirectory(destination, source string) error {
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	return os.CopyFS(destination, os.DirFS(source))
}

// GetSegmentDirectory returns the directory of the log of node id.
func (c *Cluster) GetSegmentDirectory(id topology.NodeID) string {
	return filepath.Join(c.GetConfig().GetDataDirectory(id), node.LogDirectory)
}

// OpenDataFiles returns a file system that decrypts the present files of node id.
func (c *Cluster) OpenDataFiles(id topology.NodeID) (vfs.FS, error) {
	return node.OpenDataFiles(node.Options{Config: c.GetConfig(), ID: id})
}

// CorruptDisk inverts one byte, chosen by seed, in the log of node id.
func (c *Cluster) CorruptDisk(id topology.NodeID, seed uint64) error {
	c.KillNode(id)
	entries, err := os.ReadDir(c.GetSegmentDirectory(id))
	if err != nil {
		return err
	}
	files, err := c.OpenDataFiles(id)
	if err != nil {
		return err
	}
	random := rand.New(rand.NewPCG(seed, 0))
	for _, index := range random.Perm(len(entries)) {
		path := filepath.Join(c.GetSegmentDirectory(id), entries[index].Name())
		if isCorrupted, err := corruptFile(files, path, random); isCorrupted || err != nil {
			return err
		}
	}
	return fmt.Errorf("node %s has no log data to corrupt", id)
}

// corruptFile inverts a random byte before the zeros that fill the unused end of a segment.
func corruptFile(files vfs.FS, path string, random *rand.Rand) (isCorrupted bool, err error) {
	content, err := atomicfile.Read(files, path)
	for len(content) > 0 && content[len(content)-1] == 0 {
		content = content[:len(content)-1]
	}
	if err != nil || len(content) == 0 {
		return false, err
	}
	return true, faultinject.FlipBits(files, path, random.IntN(len(content)), 0xff)
}
