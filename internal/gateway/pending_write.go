package gateway

import (
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/shard"
)

// pendingWrite is a write, and what each attempt to commit it needs to set the fields that depend on the lease and the configuration.
type pendingWrite struct {
	shard.Write
	hasVersionID bool // The request names a version.
	edit         Edit
	found        *object.Record // The record that authorized edit, or nil.
	selfCopy     *SelfCopy
	// restorationTarget, unless nil, refuses the write while its key is unsettled.
	restorationTarget *restorationTarget
	// needsSettledKey makes the request start again if a failover has followed the read that found its key settled.
	needsSettledKey    bool
	statedLock         *object.Lock // That of a put, without the bucket's default retention.
	bypassesGovernance bool
	lockSettledEpoch   object.Epoch // No earlier epoch can change the version of Key. See fetchLockEvidence.
}

func (write *pendingWrite) hasKeyUnits() bool { return write.ClusterVersion >= release.VersionKeyUnits }

// isKeySettled reports whether the request has evidence that no undrained epoch can change its key.
func (write *pendingWrite) isKeySettled() bool {
	return write.ClusterVersion >= release.VersionSettledKeys && !write.IsKeyUnsettled
}

// setVersioning makes write follow the state that its bucket and the epochs have when it is sent.
func (write *pendingWrite) setVersioning(configuration *control.Configuration, status control.VersioningStatus) {
	write.ClusterVersion, write.HoldEpoch = configuration.ClusterVersion, configuration.GetHoldEpoch(time.UnixMilli(write.Time))
	write.MayMissVersioning = write.hasKeyUnits() && !write.hasVersionID && configuration.HasUndrainedSkippedEpoch()
	if write.Restated != nil && write.ClusterVersion >= release.VersionSettledKeys {
		windowStart := time.UnixMilli(write.Time).Add(-shard.ReplacedStateWindow)
		if write.Restated.StaleEpoch = configuration.FindStaleEpoch(windowStart); write.edit.IsACLDocument {
			write.WindowEpoch = configuration.FindEpochAt(windowStart)
		}
	}
	switch {
	case write.Versioning == shard.VersioningExact:
	case status == control.VersioningEnabled:
		write.Versioning = shard.VersioningEnabled
	case status == control.VersioningSuspended:
		write.Versioning = shard.VersioningSuspended
	}
}

// setEditRules sets the fields that decide how an edit or a self-copy merges with the undrained epochs of lease.
func (write *pendingWrite) setEditRules(lease Lease) error {
	if selfCopy := write.selfCopy; selfCopy != nil {
		origin := selfCopy.Source.Content.GetOrigin()
		if origin.Epoch >= lease.Epoch || selfCopy.DrainedThrough+1 >= lease.Epoch || write.isKeySettled() {
			return nil
		}
		if !write.hasKeyUnits() || write.Versioning == shard.VersioningOff { // The request must start again as an edit.
			return ErrRecordChanged
		}
		write.Record.Content.Source, write.edit, write.found = &origin, selfCopy.Edit, selfCopy.Source
		write.RestrictedRegisters = selfCopy.Edit.Restricted
	} else if write.Operation != shard.OperationEdit {
		return nil
	}
	edit, acl := &write.edit, &write.Record.ACL
	if write.IsKeyUnsettled && edit.UnsettledError != nil {
		return edit.UnsettledError
	}
	write.IsACLDocument = edit.IsACLDocument && write.ClusterVersion >= release.VersionSettledKeys
	mayBeStale := lease.Undrained && (write.found == nil || write.found.Content.GetOrigin().Epoch < lease.Epoch)
	write.Registers, write.EditFlags, acl.Delegation = edit.Registers, 0, nil
	if edit.IsBound || (mayBeStale && edit.Restricted != 0 && write.selfCopy == nil && !write.hasVersionID) {
		write.EditFlags |= shard.EditBound
	}
	if edit.Registers.Has(object.HeadersRegister) {
		write.EditFlags |= shard.EditKeepsRestatedGrants
	} else if lease.Undrained && write.EditFlags == 0 && write.Condition == nil {
		write.EditFlags |= shard.EditAllowsAbsentKey
	}
	if mayBeStale && write.hasKeyUnits() && !write.isKeySettled() && edit.Authority != 0 {
		acl.Delegation = object.NewDelegation(write.found, edit.Authority, lease.Epoch, acl.Grants)
	}
	switch {
	case !write.hasKeyUnits():
	case edit.Authority != 0 || edit.Restricted != 0:
		write.EditFlags |= shard.EditIsByGrantee
	case edit.HasDateCondition && !write.hasVersionID:
		write.EditFlags |= shard.EditHasDateCondition
	}
	return nil
}
