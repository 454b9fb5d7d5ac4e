package history

import (
	"net/http"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestSelfCopyLosesOnlyGrantsThatADrainMayHaveJustReplaced(t *testing.T) {
	public, revocation := makeWrite(PutWithMetadata, PublicACL, 1, 1), makeWrite(PutACL, PrivateACL, 1, 2)
	private, otherGrant, laterRevocation := makeWrite(PutWithMetadata, 3, 1, 1), makeWrite(PutACL, 2, 1, 2), makeWrite(PutACL, PrivateACL, 2, 1)
	private.Values[ACLIndex] = PrivateACL
	keepACL := func(kept Operation) Operation {
		selfCopy := makeWrite(ReplaceHeaders, PublicACL, 2, 5)
		selfCopy.SetEditedVersions(kept.Versions)
		return selfCopy
	}
	selfCopy := makeWrite(ReplaceHeaders, PublicACL, 2, 5)
	readACL := func(acl Value) Operation {
		read := makePrimaryRead(2, true, public, selfCopy)
		read.Values[ACLIndex] = acl
		return read
	}
	laterGrant, repetition := makeWrite(PutACL, 2, 2, 1), makeWrite(ReplaceHeaders, PublicACL, 2, 6)
	repetition.SetEditedVersions(readACL(PrivateACL).Versions)
	drainedRead := makePrimaryRead(2, true, public, revocation)
	purge, latePrivate := makeWrite(Delete, 0, 1, 2), makeWrite(Put, 4, 1, 3)
	latePrivate.Values[TagsIndex], latePrivate.Values[ACLIndex] = 0, PrivateACL
	plainDelete := purge
	purge.IsPurge = true
	currentPrivate := latePrivate
	currentPrivate.Epoch, currentPrivate.Cluster = 2, selfCopy.Cluster
	currentPrivate.SetWriteVersion(makeVersion(2, 1))
	boundCopy := makeWrite(BoundReplaceHeaders, PublicACL, 2, 5)
	boundCopy.SetEditedVersions(latePrivate.Versions)
	laterCopy := makeWrite(ReplaceHeaders, PublicACL, 3, 1)
	laterCopy.SetEditedVersions(latePrivate.Versions)
	for name, test := range map[string]struct {
		operations []Operation
		interval   time.Duration
		isValid    bool
	}{
		"drained revocation":                 {[]Operation{public, revocation, drainedRead, keepACL(revocation)}, time.Second, true},
		"intersection":                       {[]Operation{public, otherGrant, selfCopy, readACL(PrivateACL), repetition}, time.Second, true},
		"unknown intersection":               {[]Operation{public, otherGrant, withOutcome(Unknown, selfCopy), readACL(PrivateACL)}, time.Second, true},
		"unrevoked grant":                    {[]Operation{public, otherGrant, selfCopy, readACL(2)}, time.Second, false},
		"two results":                        {[]Operation{public, otherGrant, selfCopy, readACL(PublicACL), readACL(PrivateACL)}, time.Second, false},
		"intersection without a drain":       {[]Operation{public, laterGrant, selfCopy, readACL(PrivateACL)}, time.Second, false},
		"intersection without a revocation":  {[]Operation{public, otherGrant, laterRevocation, selfCopy, readACL(PrivateACL)}, time.Second, false},
		"after the window":                   {[]Operation{public, revocation, drainedRead, keepACL(revocation)}, 2 * replacedGrantsWindow, false},
		"revocation of this epoch":           {[]Operation{public, laterRevocation, keepACL(laterRevocation)}, time.Second, false},
		"never granted":                      {[]Operation{private, keepACL(private)}, time.Second, false},
		"other grant left in force":          {[]Operation{public, otherGrant, keepACL(otherGrant)}, time.Second, false},
		"upload after a purge":               {[]Operation{purge, latePrivate, keepACL(latePrivate)}, time.Second, true},
		"upload after a delete":              {[]Operation{plainDelete, latePrivate, keepACL(latePrivate)}, time.Second, false},
		"upload of this epoch after a purge": {[]Operation{private, purge, currentPrivate, keepACL(currentPrivate)}, time.Second, false},
		"ETag after a purge":                 {[]Operation{purge, latePrivate, boundCopy}, time.Second, false},
		"purge that a later epoch follows":   {[]Operation{purge, latePrivate, makePrimaryRead(2, true, latePrivate), laterCopy}, time.Second, true},
		"purge that drained long ago":        {[]Operation{purge, latePrivate, makePrimaryRead(2, true, latePrivate), laterCopy}, 2 * replacedGrantsWindow, false},
	} {
		recorded := New()
		for index, operation := range test.operations {
			operation.Start = time.Duration(index) * test.interval
			operation.End = operation.Start + time.Millisecond
			recorded.Append(operation)
		}
		if report := Check(recorded, Options{SearchLinearizations: true, SkipFinalState: true}); (len(report.Violations) == 0) != test.isValid {
			t.Errorf("%s: the violations are %v, expected a valid history: %t", name, report.Violations, test.isValid)
		}
	}
}

func TestOnlyAGrantingEditOfADrainedNullVersionMayBeRefused(t *testing.T) {
	var key VersionedKey
	key.RecordAddition(new(makeWrite(Put, 1, 1, 1)), ObjectVersion{ETag: "null upload"}, PrivateACL)
	share, revocation := VersionEdit{Register: ACLIndex, Value: PublicACL}, VersionEdit{Register: ACLIndex, Value: PrivateACL}
	sameEpoch, laterEpoch := &Operation{Status: http.StatusPreconditionFailed, Epoch: 1}, &Operation{Status: http.StatusPreconditionFailed, Epoch: 2}
	if !key.MayRefuseEdit(laterEpoch, NullVersionID, share) {
		t.Error("the share of a null version of an earlier epoch may not be refused")
	}
	if key.MayRefuseEdit(sameEpoch, NullVersionID, share) || key.MayRefuseEdit(laterEpoch, NullVersionID, revocation) || key.MayRefuseEdit(laterEpoch, "", share) {
		t.Error("a share in the version's own epoch, a revocation or a share without a version ID may be refused")
	}
}

func TestOnlyARemovalThatCanUncoverAVersionMayBeRefused(t *testing.T) {
	var key VersionedKey
	getReply := func(epoch object.Epoch) *Operation {
		return &Operation{Outcome: Succeeded, Epoch: epoch, Cluster: topology.GetOwner(epoch)}
	}
	key.RecordAddition(getReply(1), ObjectVersion{ID: "shipped", ETag: "1"}, PrivateACL)
	key.RecordAddition(getReply(1), ObjectVersion{ID: "unshipped", ETag: "2"}, PrivateACL)
	if key.MayRefuseRemoval(getReply(1), "unshipped") || !key.MayRefuseRemoval(getReply(2), "shipped") {
		t.Error("a removal may be refused in the epoch of the first write, or may not be in the next one")
	}
	key.RecordAddition(getReply(2), ObjectVersion{ID: "current", ETag: "3"}, PrivateACL)
	if key.MayRefuseRemoval(getReply(2), "shipped") || !key.MayRefuseRemoval(getReply(2), "current") {
		t.Error("the removal of a noncurrent version may be refused, or that of the current one may not be")
	}
}
