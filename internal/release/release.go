// Package release identifies this build and the formats that it supports.
package release

import (
	"fmt"
	"runtime/debug"
)

// name is set by the linker in release builds.
var name string

// GetName returns the release's version, or else the module version that the Go toolchain recorded.
func GetName() string {
	if information, ok := debug.ReadBuildInfo(); ok && name == "" {
		return information.Main.Version
	}
	return name
}

// ClusterVersion selects the commands and fields that the nodes of a deployment
// may write. The control group raises it once every member supports a higher one.
type ClusterVersion uint32

// The cluster versions. A release that adds a stored or sent format adds one.
const (
	// VersionInitial is the state that release 1.0.0 left. Only its log is replayed under it.
	VersionInitial ClusterVersion = iota + 1
	// VersionExtensible is the first from which nodes can be upgraded one at a time.
	VersionExtensible
	// VersionKeyUnits is the first that merges the versions, markers and edits of a key as one unit,
	// and the control states of both clusters after a forced failover.
	VersionKeyUnits
	// VersionSettledKeys is the first in which a request on a key that an undrained epoch may change follows other rules than one on a settled key.
	VersionSettledKeys
	// VersionRecoveryRules is the first that keeps access restricted and copies usable during a recovery, and bounds the work of a command on one key.
	VersionRecoveryRules
)

// The range of cluster versions under which this build proposes commands.
const (
	MinClusterVersion = VersionExtensible
	MaxClusterVersion = VersionRecoveryRules
)

// VersionedCommand is a shard or control command that an older release could not apply, or would apply differently.
type VersionedCommand interface {
	// GetClusterVersion returns the lowest version that has the command's kind and every field that it sets.
	GetClusterVersion() ClusterVersion
}

// CheckCommand returns an error if command is a VersionedCommand that may not be proposed under v.
func (v ClusterVersion) CheckCommand(command any) error {
	if versioned, ok := command.(VersionedCommand); ok && versioned.GetClusterVersion() > v {
		return fmt.Errorf("command %T needs cluster version %d, but it is %d; upgrade every node first", command, versioned.GetClusterVersion(), v)
	}
	return nil
}
