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
	for _, directory := range []string{file.GetDataDirectory(id), file.GetAccessLogDirectory(id)} {
		// The settings of a unit differ in how they unescape these.
		if strings.ContainsAny(directory, `"\$`) || strings.ContainsFunc(directory, unicode.IsControl) {
			return output{}, fmt.Errorf("a systemd unit cannot name the directory %q: it has a quote, backslash, dollar sign or control character", directory)
		}
		if parent := strings.ReplaceAll(filepath.Dir(directory), "%", "%%"); directory != "" && !slices.Contains(values.Directories, parent) {
			values.Directories = append(values.Directories, parent)
		}
	}
	return output{prefix + ".service", "unit.service", values}, nil
}
