package history

import (
	"net/http"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/object"
)

// replacedGrantsWindow is how long after the drain a self-copy may count as based on the ACL from before it:
// the product's two minutes, and as much again, because the clocks of two leaders may differ.
const replacedGrantsWindow = 4 * time.Minute

// mayRestateReplacedGrants reports whether write is a self-copy whose grants a write of an earlier epoch may
// have just replaced as it drained. Such a copy leaves a private ACL alone. Above other grants it writes the
// intersection, which is PrivateACL, because no two ACLs of a history have a grant in common.
func (c *keyChecker) mayRestateReplacedGrants(write *Operation) bool {
	acl := write.Values[ACLIndex]
	if !write.Kind.IsSelfCopy() || acl == PrivateACL {
		return false
	}
	var wasGranted, wasReplaced bool
	var purges, uploads []*Operation
	for _, operations := range [...][]*Operation{c.answered, c.unknown} {
		for _, other := range operations {
			isLongDrained := other.IsPrimary && other.IsDrained && other.Epoch == write.Epoch && other.End+replacedGrantsWindow < write.Start
			if isLongDrained {
				return false
			}
			if other == write || other.Start > write.End || !other.Kind.GetWrittenRegisters().Has(1<<ACLIndex) {
				continue
			}
			// The reply to a write of unknown outcome may name no epoch, or another than that of its commit.
			mayBeEarlierEpoch := other.Outcome == Unknown || write.Outcome == Unknown || other.GetLatestVersion().GetEpoch() < write.Epoch
			wasGranted = wasGranted || other.Values[ACLIndex] == acl
			wasReplaced = wasReplaced || (other.Values[ACLIndex] != acl && mayBeEarlierEpoch)
			if mayBeEarlierEpoch && other.IsPurge {
				purges = append(purges, other)
			} else if mayBeEarlierEpoch && other.Kind.IsUpload() {
				uploads = append(uploads, other)
			}
		}
	}
	return wasReplaced && write.Epoch != 1 && (wasGranted || c.mayRestatePurgedGrants(write, purges, uploads))
}

// mayRestatePurgedGrants reports whether one of purges may have just drained, and precede one of uploads. A purge leaves
// no record, so any grant of the self-copy write then counts as replaced, unless write names the ETag of its source.
func (c *keyChecker) mayRestatePurgedGrants(write *Operation, purges, uploads []*Operation) bool {
	return !write.Kind.IsBound() && slices.ContainsFunc(purges, func(purge *Operation) bool {
		if purge.Outcome == Unknown {
			return len(uploads) > 0
		}
		showsLongDrained := func(other *Operation) bool {
			return other.IsPrimary && other.IsDrained && other.Epoch > purge.Epoch && other.End+replacedGrantsWindow < write.Start
		}
		mayFollowPurge := func(upload *Operation) bool {
			return upload.Outcome == Unknown || upload.GetLatestVersion() > purge.GetLatestVersion()
		}
		return slices.ContainsFunc(uploads, mayFollowPurge) && !slices.ContainsFunc(c.answered, showsLongDrained)
	})
}

// mayKeepACL reports whether the self-copy write may leave the ACL register alone while that has the value acl.
func (c *keyChecker) mayKeepACL(write *Operation, acl Value) bool {
	return acl == write.Values[ACLIndex] || (acl == PrivateACL && c.mayRestateReplacedGrants(write))
}

// mayBeIntersected reports whether edit may have written PrivateACL instead of the ACL that it states, and no read shows which.
func (c *keyChecker) mayBeIntersected(edit *commit) bool {
	return !edit.isRevealed && !edit.isACLObserved && edit.registers.Has(object.ACLRegister) && c.mayRestateReplacedGrants(edit.operation)
}

// recordObservedACL notes that a read shows acl at the version of source. The first such read decides whether source was intersected.
func (c *keyChecker) recordObservedACL(source *commit, acl Value) {
	if acl == PrivateACL && source.values[ACLIndex] != PrivateACL && c.mayBeIntersected(source) {
		source.values[ACLIndex] = PrivateACL
	}
	source.isACLObserved = true
}

// MayRefuseEdit reports whether reply may be the 412 of edit, which names version id and has no condition:
// it is no revocation, and names a null version that a write of an earlier epoch may have replaced as it drained.
func (k *VersionedKey) MayRefuseEdit(reply *Operation, id string, edit VersionEdit) bool {
	mayHaveDrained := k.hasUnknownAddition || (k.nullEpoch != 0 && k.nullEpoch < reply.Epoch)
	return reply.Status == http.StatusPreconditionFailed && id == NullVersionID && !edit.setsACL(PrivateACL) && mayHaveDrained
}
