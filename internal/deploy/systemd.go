package deploy

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/node"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	installedConfigPath = "/etc/epochstore/" + config.FileName
	stopTimeout         = node.ShutdownTimeout + 30*time.Second
)

type unit struct {
	Command, ExampleInstance, ConfigPath string
	StopTimeout                          time.Duration
	// Directories holds the parents of the directories that a node writes, each of which has the node's name.
	Directories []string
	// MountDirectories holds the directories in which pack disks may be mounted while the node runs.
	MountDirectories []string
}

func describeUnits(file *config.File) ([]output, error) {
	installed := *file
	installed.Path = installedConfigPath
	serverUnit, err := describeUnit(&installed, "epochstore@", "server", topology.ClusterA)
	if err != nil {
		return nil, err
	}
	witnessUnit, err := describeUnit(&installed, "epochstore-witness@", "witness", topology.Witness)
	return []output{serverUnit, witnessUnit}, err
}

func describeUnit(file *config.File, prefix, command string, site topology.Site) (output, error) {
	id := topology.NewNodeID(site, 0)
	values := unit{Command: command, ExampleInstance: prefix + id.String(), ConfigPath: file.Path, StopTimeout: stopTimeout}
	directories := []string{filepath.Dir(file.GetDataDirectory(id))}
	if logDirectory := file.GetAccessLogDirectory(id); logDirectory != "" {
		directories = append(directories, filepath.Dir(logDirectory))
	}
	var err error
	if values.Directories, err = escapePaths(directories); err == nil && site != topology.Witness {
		values.MountDirectories, err = escapePaths(listMountDirectories(file))
	}
	return output{prefix + ".service", "unit.service", values}, err
}

// listMountDirectories returns /mnt and the parent of each mount point, or the mount point itself if its parent is the root.
func listMountDirectories(file *config.File) []string {
	directories := []string{"/mnt"}
	for _, member := range file.Nodes {
		for _, packDirectory := range file.ListPackDirectories(member) {
			switch mountPoint := filepath.Dir(packDirectory); {
			case packDirectory == file.GetDefaultPackDirectory(member.Name):
			case filepath.Dir(mountPoint) == "/":
				directories = append(directories, mountPoint)
			default:
				directories = append(directories, filepath.Dir(mountPoint))
			}
		}
	}
	return directories
}

// escapePaths returns the distinct paths as they are written between quotation marks in a unit.
func escapePaths(paths []string) ([]string, error) {
	paths = slices.Compact(slices.Sorted(slices.Values(paths)))
	for index, path := range paths {
		// The settings of a unit differ in how they unescape these.
		if strings.ContainsAny(path, `"\$`) || strings.ContainsFunc(path, unicode.IsControl) {
			return nil, fmt.Errorf("a systemd unit cannot name the directory %q: it has a quote, backslash, dollar sign or control character", path)
		}
		paths[index] = strings.ReplaceAll(path, "%", "%%")
	}
	return paths, nil
}
