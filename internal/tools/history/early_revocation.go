package history

import (
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

// mayBeKeyEdit reports whether c may be an edit during the drain that follows a forced failover. Only such an edit of an unversioned key ships in a record of its own.
func (c *commit) mayBeKeyEdit() bool {
	const minForcedEpoch = 1000 // A forced failover skips at least as many epochs, and no history has as many otherwise.
	return c.version.GetEpoch() > minForcedEpoch && !c.registers.Has(object.ContentRegister) && (c.isRevealed || !c.operation.IsDrained)
}

// showsEarlyRevocation reports whether read may show only what the ACL of edit takes away, on the content of an earlier epoch,
// while the rest waits for the body of a later upload. That is the open bug journal/bug-ci-18.md.
func (c *keyChecker) showsEarlyRevocation(read *Operation, edit *commit) bool {
	isPrivate := !read.Observed.Has(object.ACLRegister) || read.Values[ACLIndex] == PrivateACL
	mayLag := read.Cluster != topology.GetOwner(edit.version.GetEpoch()) && !read.isCurrent()
	if !edit.mayBeKeyEdit() || !isPrivate || !mayLag || read.Versions[ACLIndex] != edit.version || read.Versions[ContentIndex].GetEpoch() >= edit.version.GetEpoch() {
		return false
	}
	isLaterUpload := func(write *Operation) bool {
		return write.Kind.GetWrittenRegisters().Has(object.ContentRegister) && !write.Kind.IsDelete() && write.Start < read.End &&
			(write.Outcome == Unknown || (write.IsAcknowledgedWrite() && write.GetLatestVersion() > edit.version))
	}
	return slices.ContainsFunc(c.answered, isLaterUpload) || slices.ContainsFunc(c.unknown, isLaterUpload)
}
