package devcluster

import "github.com/cockroachdb/pebble/v2/vfs"

// NominalDisksVariable gives the server and witness commands a NominalFS too, if it is 1. It is off by default, because the nodes then ignore
// their reserves until a disk is about to fill. Set it only for a trial or a test on a disk that other programs use (journal/bug-ci-19.md).
const NominalDisksVariable = "EPOCHSTORE_NOMINAL_DISKS"

const (
	nominalDiskBytes = 256 << 30
	// minHostAvailableBytes is the free space of the host below which a node must refuse uploads by its own thresholds.
	minHostAvailableBytes = 512 << 20
)

// NominalFS reports every disk as empty and of nominalDiskBytes, unless the host's disk is about to fill.
//
// A node's reserves and headroom grow with the size of its disk, which they assume to be dedicated. A development node
// shares the host's disk with other programs, and would refuse uploads beside gigabytes of free space.
type NominalFS struct{ vfs.FS }

// GetDiskUsage implements vfs.FS.
func (f NominalFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := f.FS.GetDiskUsage(path)
	if err != nil || usage.AvailBytes < minHostAvailableBytes {
		return usage, err
	}
	return vfs.DiskUsage{TotalBytes: nominalDiskBytes, AvailBytes: nominalDiskBytes}, nil
}
