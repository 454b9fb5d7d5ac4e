package history

import (
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
)

// The values of a version's ACL.
const (
	PrivateACL Value = iota
	PublicACL
)

// possibleValues holds, by register index, the values that a register can have once everything has drained.
type possibleValues [object.RegisterCount][]Value

// VersionEdit is a request that sets the tag or the ACL of a version.
type VersionEdit struct {
	Register int // TagsIndex or ACLIndex.
	Value    Value
	IsNamed  bool   // The request had a version ID.
	FoundID  string // From the reply. It is empty if the request found no content.
}

func (e VersionEdit) setsACL(acl Value) bool { return e.Register == ACLIndex && e.Value == acl }

// RecordEdit records the reply to edit. Without a version ID, an edit changes the version that it found and its target:
// the current version of a single store. PrivateACL also reaches the versions between the two.
func (k *VersionedKey) RecordEdit(reply *Operation, edit VersionEdit) {
	if reply.Outcome == Unknown {
		k.unknownValues[edit.Register] = append(k.unknownValues[edit.Register], edit.Value)
	}
	if reply.Outcome != Succeeded {
		return
	}
	foundIndex, isRevocation := k.findIndex(edit.FoundID), !edit.IsNamed && edit.setsACL(PrivateACL)
	mayBeTarget, mayBeHidden := !edit.IsNamed, k.hasUnknownAddition
	for index, version := range slices.Backward(k.versions) {
		mayBeHidden = mayBeHidden || index < max(k.expirableCount, k.beneathNullMarkerCount)
		isReachedAtOnce := index == foundIndex || (isRevocation && foundIndex >= 0 && index > foundIndex)
		mayBeReached := mayBeTarget || (isRevocation && foundIndex < 0) || (edit.FoundID == NullVersionID && version.isNull())
		if values := &version.values[edit.Register]; isReachedAtOnce || (mayBeTarget && !mayBeHidden) {
			*values = []Value{edit.Value}
		} else if mayBeReached {
			*values = append(*values, edit.Value)
		}
		switch {
		case edit.setsACL(PrivateACL) && isReachedAtOnce:
			version.privateIn = append(version.privateIn, reply.Cluster)
		// During a drain, a cluster derives the target from the part of the backlog that it has.
		case edit.setsACL(PublicACL) && (isReachedAtOnce || mayBeReached || (!edit.IsNamed && !reply.IsDrained)):
			version.privateIn = nil
		}
		if len(version.removedIn) == 0 {
			mayBeTarget, mayBeHidden = mayBeTarget && k.mayLack(version), true
		}
	}
}

// CheckValue checks the value that a read returned for a register of a version.
func (k *VersionedKey) CheckValue(reply *Operation, read ObjectVersion, register int, value Value) error {
	index := k.findIndex(read.withUniqueID().ID)
	if index < 0 || slices.Contains(k.unknownValues[register], value) {
		return nil
	}
	switch version := k.versions[index]; {
	case register == ACLIndex && value == PublicACL && slices.Contains(version.privateIn, reply.Cluster):
		return fmt.Errorf("cluster %s publishes the private version %s", reply.Cluster, read.ID)
	case !reply.isCurrent() || slices.Contains(version.values[register], value):
		return nil
	case register == ACLIndex:
		return fmt.Errorf("version %s has the ACL %d in cluster %s, expected one of %v", read.ID, value, reply.Cluster, version.values[register])
	default:
		return fmt.Errorf("version %s has the tag %d in cluster %s, expected one of %v", read.ID, value, reply.Cluster, version.values[register])
	}
}
