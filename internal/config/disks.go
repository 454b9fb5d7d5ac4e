package config

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

const (
	defaultScrubDays = 14
	maxScrubDays     = 365
)

// GetScrubDeadline returns the longest time for which a fragment goes unverified.
func (f *File) GetScrubDeadline() time.Duration {
	return time.Duration(cmp.Or(f.ScrubDays, defaultScrubDays)) * 24 * time.Hour
}

// ListPackDirectories returns the absolute directory of each pack disk that the file gives to node.
func (f *File) ListPackDirectories(node Node) []string {
	mountPoints := node.PackDirectories
	if len(mountPoints) == 0 {
		mountPoints = f.PackDirectories
	}
	if len(mountPoints) == 0 {
		return []string{f.GetDefaultPackDirectory(node.Name)}
	}
	directories := make([]string, len(mountPoints))
	for index, mountPoint := range mountPoints {
		directories[index] = f.GetPackDirectory(node.Name, mountPoint)
	}
	return directories
}

// GetPackDirectory returns the absolute directory of node id under an entry of pack_directories.
func (f *File) GetPackDirectory(id topology.NodeID, mountPoint string) string {
	if directory := filepath.Join(f.resolvePath(mountPoint), id.String()); directory != f.GetDataDirectory(id) {
		return directory
	}
	return f.GetDefaultPackDirectory(id)
}

// GetDefaultPackDirectory returns the pack directory inside the data directory of node id.
func (f *File) GetDefaultPackDirectory(id topology.NodeID) string {
	return filepath.Join(f.GetDataDirectory(id), "packs")
}

func (f *File) validateDisks(node Node) error {
	directories := f.ListPackDirectories(node)
	switch {
	case f.ScrubDays < 0 || f.ScrubDays > maxScrubDays:
		return fmt.Errorf("scrub_days is %d, expected 1 to %d", f.ScrubDays, maxScrubDays)
	case slices.Contains(f.PackDirectories, "") || slices.Contains(node.PackDirectories, ""):
		return fmt.Errorf("pack_directories of node %s has an empty entry", node.Name)
	case node.Name.GetSite() == topology.Witness && len(node.PackDirectories) > 0:
		return fmt.Errorf("pack_directories of node %s is set, but a witness stores no objects", node.Name)
	case len(slices.Compact(slices.Sorted(slices.Values(directories)))) < len(directories):
		return fmt.Errorf("pack_directories of node %s names a directory twice", node.Name)
	}
	return nil
}
