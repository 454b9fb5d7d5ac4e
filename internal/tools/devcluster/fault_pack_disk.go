package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	packDiskDirectory = "disks"
	maxDiskCount      = 64
)

// createMountPoints returns the pack_directories of a new cluster.
func (c *Cluster) createMountPoints() (mountPoints []string, err error) {
	if count := c.options.DiskCount; count < 0 || count > maxDiskCount {
		return nil, fmt.Errorf("the disk count is %d, expected 1 to %d", count, maxDiskCount)
	}
	for index := range c.options.DiskCount {
		mountPoints = append(mountPoints, filepath.Join(packDiskDirectory, strconv.Itoa(index)))
		if err := os.MkdirAll(c.getPath(mountPoints[index]), 0o700); err != nil {
			return nil, err
		}
	}
	return mountPoints, nil
}

// createPackDirectories makes the nodes of a new cluster format their disks before they serve requests. The mount
// points are plain directories, so a node would otherwise first ask the control group whether a disk is not mounted.
func (c *Cluster) createPackDirectories() error {
	if c.options.DiskCount == 0 {
		return nil
	}
	for _, id := range c.ListNodes(topology.ClusterA, topology.ClusterB) {
		for _, directory := range c.ListPackDirectories(id) {
			if err := os.MkdirAll(directory, 0o700); err != nil {
				return err
			}
		}
	}
	return nil
}

// ListPackDirectories returns the directory of each pack disk of node id.
func (c *Cluster) ListPackDirectories(id topology.NodeID) []string {
	file := c.GetConfig()
	node, err := file.FindNode(id)
	if err != nil || id.GetSite() == topology.Witness {
		return nil
	}
	return file.ListPackDirectories(node)
}

func (c *Cluster) findPackDirectory(id topology.NodeID, diskIndex int) (string, error) {
	directories := c.ListPackDirectories(id)
	if diskIndex < 0 || diskIndex >= len(directories) {
		return "", fmt.Errorf("disk index is %d, but node %s has %d pack disks, numbered from 0", diskIndex, id, len(directories))
	}
	return directories[diskIndex], nil
}

// FailDisk destroys a pack disk of node id, which keeps running. A regular file takes the
// place of the directory, so every operation on the disk fails.
func (c *Cluster) FailDisk(id topology.NodeID, diskIndex int) error {
	directory, err := c.findPackDirectory(id, diskIndex)
	if err != nil {
		return err
	}
	for { // A write in progress may create the directory again.
		if err := os.Rename(directory, directory+".failed"); err != nil {
			return err
		}
		writeErr := os.WriteFile(directory, nil, 0o600)
		if err := os.RemoveAll(directory + ".failed"); err != nil || writeErr == nil {
			return err
		}
	}
}

// ReplaceDisk puts an empty disk in the place of a pack disk of the running node id.
func (c *Cluster) ReplaceDisk(ctx context.Context, id topology.NodeID, diskIndex int) error {
	if err := c.FailDisk(id, diskIndex); err != nil && !errors.Is(err, os.ErrNotExist) { // A failed attempt may have removed the directory.
		return err
	}
	directory := c.ListPackDirectories(id)[diskIndex]
	if err := os.RemoveAll(directory); err != nil {
		return err
	}
	client, err := operator.Dial(c.GetConfig())
	if err != nil {
		return err
	}
	defer client.Close()
	_, err = client.AddDisk(ctx, id, directory)
	return err
}

func withDisk(apply func(c *Cluster, ctx context.Context, id topology.NodeID, diskIndex int) error) applyFunc {
	return func(ctx context.Context, c *Cluster, arguments []string) error {
		diskIndex, err := strconv.Atoi(arguments[2])
		if err != nil {
			return fmt.Errorf("disk index is %q, expected a number", arguments[2])
		}
		return withNode(func(c *Cluster, id topology.NodeID) error { return apply(c, ctx, id, diskIndex) })(ctx, c, arguments)
	}
}
