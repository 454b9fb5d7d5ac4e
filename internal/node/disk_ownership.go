package node

import (
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/topology"
)

// claimDisk records in the data directory that it uses disk id and directory. It refuses a disk with fragments that neither the data directory
// nor the control group knows: empty data directories would form a second deployment with the same deployment_id, whose packs would replace them.
func (n *Node) claimDisk(id topology.DiskID, directory string, hasFragments bool) error {
	options := n.options
	markerPath := options.FS.PathJoin(n.directory, "pack-disk-"+id.String())
	if directory == options.Config.GetDefaultPackDirectory(options.ID) {
		return nil
	}
	_, isAdded := n.addedPackDirectories.Load(directory)
	if hasFragments && !isAdded && n.isAbsent(markerPath) && !mayHaveUsedDisk(n.control.GetConfiguration(), id, directory) {
		n.control.RecordEarlierState()
		return fmt.Errorf("disk %s holds fragments, but neither data directory %s nor the control group is known to have used it; "+
			`check data_directory, or run "epochstore disk add", after which the fragments that no shard refers to are deleted`, id, n.directory)
	}
	for _, path := range []string{markerPath, n.getDiskMarkerPath(directory)} {
		if !n.isAbsent(path) {
			continue
		}
		if err := atomicfile.Write(options.FS, path, nil); err != nil {
			options.Logger.Warn("cannot record the use of a pack disk", "disk", id, "error", err)
		}
	}
	return nil
}

// mayHaveUsedDisk reports whether the deployment of configuration can have written the fragments on disk id. Release 1.1.0 writes
// no marker, and takes fragments before it has listed a new disk. Empty data directories start at release.MaxClusterVersion.
func mayHaveUsedDisk(configuration *control.Configuration, id topology.DiskID, directory string) bool {
	isDirectoryListed := slices.ContainsFunc(configuration.Disks, func(entry control.Disk) bool {
		return entry.ID.GetNode() == id.GetNode() && entry.Directory == directory
	})
	return configuration.FindDisk(id) != nil || (configuration.ClusterVersion < release.VersionKeyUnits && configuration.Revision > control.InitialRevision && !isDirectoryListed)
}
