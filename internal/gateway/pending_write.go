package gateway

import (
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/shard"
)

// pendingWrite is a write, and what each attempt to commit it needs to set the fields that depend on the lease and the configuration.
type pendingWrite struct {
	shard.Write
	hasVersionID bool // The request names a version.
	// authority, unless empty, holds the registers of found that alone authorized an ACL edit.
	authority object.Registers
	found     *object.Record
}

// setVersioning makes write follow the state that its bucket has when it is sent.
func (write *pendingWrite) setVersioning(configuration *control.Configuration, status control.VersioningStatus) {
	write.HasKeyUnits = configuration.ClusterVersion >= release.VersionKeyUnits
	write.MayMissVersioning = write.HasKeyUnits && !write.hasVersionID && configuration.HasUndrainedSkippedEpoch()
	switch {
	case write.Versioning == shard.VersioningExact:
	case status == control.VersioningEnabled:
		write.Versioning = shard.VersioningEnabled
	case status == control.VersioningSuspended:
		write.Versioning = shard.VersioningSuspended
	}
}

// setAbsentKeyRule decides whether write may edit an absent key, under the lease with which it is sent.
func (write *pendingWrite) setAbsentKeyRule(lease Lease) {
	write.EditFlags &^= shard.EditAllowsAbsentKey
	if lease.Undrained && write.Operation == shard.OperationEdit && write.EditFlags&shard.EditBound == 0 &&
		write.Condition == nil && !write.Registers.Has(object.HeadersRegister) {
		write.EditFlags |= shard.EditAllowsAbsentKey
	}
}

// setDelegation makes write cancellable if an older epoch than that of lease could still replace its authority.
func (write *pendingWrite) setDelegation(lease Lease, version release.ClusterVersion) {
	if write.authority == 0 {
		return
	}
	acl := &write.Record.ACL
	if acl.Delegation = nil; version >= release.VersionKeyUnits && lease.Undrained && write.found.Content.GetOrigin().Epoch < lease.Epoch {
		acl.Delegation = object.NewDelegation(write.found, write.authority, lease.Epoch, acl.Grants)
	}
}
