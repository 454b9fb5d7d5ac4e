package shard

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

// startSiblingTest ships a public version, and returns its version too.
func startSiblingTest(t *testing.T) (*testLink, object.Version) {
	link := newTestLink(t)
	source := link.a.write(&Write{ClusterVersion: release.VersionKeyUnits, Operation: OperationPut, Versioning: VersioningEnabled, Record: makePublicRecord()}).Version
	link.finishMaintenance()
	return link, source
}

func makePublicRecord() *object.Record {
	return &object.Record{ACL: object.ACL{Grants: []object.Grant{{Grantee: object.AllUsers, Permission: object.PermissionRead}}}}
}

// writeSelfCopy restates the public ACL of source in epoch, and returns the key of the copy.
func (e *testEndpoint) writeSelfCopy(epoch object.Epoch, source object.Version) object.Key {
	record := makePublicRecord()
	record.Content.Source = &source
	return testKey.MakeVersionKey(e.write(&Write{
		ClusterVersion: release.VersionKeyUnits, Epoch: epoch, Operation: OperationPut, Versioning: VersioningEnabled,
		Record: record, Registers: object.HeadersRegister | object.ACLRegister, EditFlags: EditKeepsRestatedGrants,
	}).Target.GetID())
}

func (e *testEndpoint) writeRemoval(epoch object.Epoch, key object.Key) {
	e.write(&Write{ClusterVersion: release.VersionKeyUnits, Epoch: epoch, Operation: OperationDelete, Versioning: VersioningExact, Key: key})
}

func (e *testEndpoint) countSiblingRows() (rowCount int) {
	for _, key := range e.listStoredKeys() {
		if edit, _ := key.ParseKeyEdit(); edit.Flags&object.KeyEditIsSibling != 0 {
			rowCount++
		}
	}
	return rowCount
}

// checkSiblingRowCount removes the self-copies of epoch 2 in removalEpoch, on a cluster that also has those of epoch 3.
// It returns an error if that leaves more rows of siblings than there are self-copies.
func checkSiblingRowCount(t *testing.T, removalEpoch object.Epoch) error {
	const copyCount = 10
	link, source := startSiblingTest(t)
	var siblings []object.Key
	for range copyCount {
		siblings = append(siblings, link.b.writeSelfCopy(2, source))
		link.a.writeRemoval(3, link.a.writeSelfCopy(3, source))
	}
	remover := link.listEndpoints()[(removalEpoch+1)%2]
	remover.peer.shipKeyUnit()
	for _, key := range siblings {
		remover.writeRemoval(removalEpoch, key)
	}
	if rowCount := remover.countSiblingRows(); rowCount > 2*copyCount {
		return fmt.Errorf("cluster %s holds %d rows of siblings, expected at most %d", remover.cluster, rowCount, 2*copyCount)
	}
	return nil
}

func TestRemovedSiblingsAddNoRowsForCopiesOfThePeer(t *testing.T) {
	if err := checkSiblingRowCount(t, 4); err != nil {
		t.Error(err)
	}
}

func TestBoundRevocationReachesUnshippedSelfCopy(t *testing.T) {
	link, source := startSiblingTest(t)
	link.b.writeSelfCopy(2, source)
	link.a.write(&Write{
		ClusterVersion: release.VersionKeyUnits, Epoch: 3, Operation: OperationEdit, Versioning: VersioningEnabled,
		Record: new(object.Record), Registers: object.ACLRegister, EditFlags: EditBound,
	})
	link.b.shipKeyUnit()
	if versions := link.a.listKeyVersions(); versions[0].isPublic {
		t.Errorf("cluster a holds %v, expected a private current version", versions)
	}
}

// putMultipartVersion adds a private version by a multipart upload in epoch 1, and returns its version.
func (e *testEndpoint) putMultipartVersion() object.Version {
	e.startUpload(OperationCreateUpload)
	part := e.uploadPart(1, 1)
	content := object.Content{Upload: &testUploadID, Size: part.Size, Parts: []object.Part{part}}
	return e.write(&Write{ClusterVersion: release.VersionKeyUnits, Operation: OperationPut, Versioning: VersioningEnabled, Record: &object.Record{Content: content}}).Version
}

// makeBoundGrant returns a bound edit in epoch that sets a public ACL and a tag.
func makeBoundGrant(epoch object.Epoch) *Write {
	record := makePublicRecord()
	record.Tags.Values = []object.Pair{{Name: "access", Value: "shared"}}
	return &Write{
		ClusterVersion: release.VersionKeyUnits, Epoch: epoch, Operation: OperationEdit, Versioning: VersioningEnabled,
		Record: record, Registers: object.TagsRegister | object.ACLRegister, EditFlags: EditBound,
	}
}

func (e *testEndpoint) checkCurrentVersionIsUnedited(t *testing.T, expected object.Version) {
	record, _ := e.read(testKey.MakeVersionKey(object.CurrentVersionID))
	if record.Content.Version != expected || len(record.ACL.Grants) != 0 || len(record.Tags.Values) != 0 {
		t.Errorf("the current version %v has the grants %v and the tags %v, expected %v with none", record.Content.Version, record.ACL.Grants, record.Tags.Values, expected)
	}
}

func TestBoundEditOfMultipartUploadGrantsNothingOnSelfCopy(t *testing.T) {
	link := newTestLink(t)
	source := link.a.putMultipartVersion()
	link.finishMaintenance()
	copied := link.b.write(&Write{
		ClusterVersion: release.VersionKeyUnits, Epoch: 2, Operation: OperationPut, Versioning: VersioningEnabled,
		Record: &object.Record{Content: object.Content{Source: &source}}, Registers: object.HeadersRegister | object.ACLRegister,
	}).Target.Version
	requireStatus(t, link.a.write(makeBoundGrant(3)), StatusApplied)
	link.b.shipKeyUnit()
	link.a.checkCurrentVersionIsUnedited(t, copied)
}

func TestBoundEditDoesNotReachMultipartUploadWithSameMD5(t *testing.T) {
	link, _ := startSiblingTest(t)
	uploaded := link.a.putMultipartVersion()
	requireStatus(t, link.b.write(makeBoundGrant(2)), StatusApplied)
	link.b.shipKeyUnit()
	link.a.checkCurrentVersionIsUnedited(t, uploaded)
}

func TestBoundTagEditReachesMultipartUploadWithSameETag(t *testing.T) {
	addMultipart := func(a *testEndpoint) object.Version { return a.putMultipartVersion() }
	addPlain := func(a *testEndpoint) object.Version {
		return a.write(&Write{ClusterVersion: release.VersionKeyUnits, Operation: OperationPut, Versioning: VersioningEnabled, Record: new(object.Record)}).Version
	}
	for name, test := range map[string]struct {
		addUnshipped     func(*testEndpoint) object.Version // Every version has the same MD5.
		flags            EditFlags
		expectedTagCount int
	}{
		"same ETag":      {addMultipart, 0, 1},
		"plain upload":   {addPlain, 0, 0},
		"date condition": {addMultipart, EditHasDateCondition, 0},
		"grantee":        {addMultipart, EditIsByGrantee, 0},
	} {
		for _, isCopied := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s,isCopied=%t", name, isCopied), func(t *testing.T) {
				link := newTestLink(t)
				link.a.putMultipartVersion()
				link.finishMaintenance()
				uploaded := test.addUnshipped(link.a)
				edit := makeBoundGrant(2)
				edit.EditFlags |= test.flags
				requireStatus(t, link.b.write(edit), StatusApplied)
				if isCopied { // The copy inherits from the upload, before its cluster has the edit.
					requireStatus(t, link.a.write(&Write{
						ClusterVersion: release.VersionKeyUnits, Epoch: 3, Operation: OperationPut, Versioning: VersioningEnabled,
						Record: &object.Record{Content: object.Content{Source: &uploaded}}, Registers: object.HeadersRegister,
					}), StatusApplied)
				}
				link.b.shipKeyUnit()
				link.a.shipKeyUnit()
				link.finishMaintenance()
				for _, endpoint := range link.listEndpoints() {
					record, _ := endpoint.read(testKey.MakeVersionKey(object.CurrentVersionID))
					if record.Content.GetOrigin() != uploaded || len(record.Tags.Values) != test.expectedTagCount || len(record.ACL.Grants) != 0 {
						t.Errorf("in cluster %s, the current version from %v has the tags %v and the grants %v, expected %v with %d tags and no grant",
							endpoint.cluster, record.Content.GetOrigin(), record.Tags.Values, record.ACL.Grants, uploaded, test.expectedTagCount)
					}
				}
			})
		}
	}
}

func TestSelfCopyWithDateConditionKeepsTagsOfSibling(t *testing.T) {
	secret, shared := []object.Pair{{Name: "access", Value: "secret"}}, []object.Pair{{Name: "access", Value: "shared"}}
	undecided := object.Tags{Values: secret, Alternatives: [][]object.Pair{shared}}
	for name, test := range map[string]struct {
		flags       EditFlags
		isMultipart bool
		expected    object.Tags
	}{
		"date condition": {EditBound | EditHasDateCondition, false, undecided},
		"grantee":        {EditBound | EditIsByGrantee, false, undecided},
		"multipart ETag": {EditBound, true, undecided},
		"plain ETag":     {EditBound, false, object.Tags{Values: shared}},
		"no condition":   {0, true, object.Tags{Values: shared}},
	} {
		t.Run(name, func(t *testing.T) {
			link, source := startSiblingTest(t)
			if test.isMultipart {
				source = link.a.putMultipartVersion()
				link.finishMaintenance()
			}
			writeTaggedCopy := func(endpoint *testEndpoint, epoch object.Epoch, tags []object.Pair, flags EditFlags) {
				requireStatus(t, endpoint.write(&Write{
					ClusterVersion: release.VersionKeyUnits, Epoch: epoch, Operation: OperationPut, Versioning: VersioningEnabled,
					Record:    &object.Record{Content: object.Content{Source: &source}, Tags: object.Tags{Values: tags}},
					Registers: object.HeadersRegister | object.TagsRegister, EditFlags: flags,
				}), StatusApplied)
			}
			checkTags := func(moment string, expected object.Tags) {
				for _, endpoint := range link.listEndpoints() {
					if record, _ := endpoint.read(testKey.MakeVersionKey(object.CurrentVersionID)); !record.Tags.HasSameValues(&expected) {
						t.Errorf("after the %s, the current version in cluster %s has the tags %+v, expected %+v", moment, endpoint.cluster, record.Tags, expected)
					}
				}
			}
			writeTaggedCopy(link.b, 2, secret, 0)
			writeTaggedCopy(link.a, 3, shared, test.flags)
			link.b.shipKeyUnit()
			link.a.shipKeyUnit()
			checkTags("drain", test.expected)
			link.finishMaintenance()
			checkTags("collection", test.expected)
			link.a.write(&Write{Operation: OperationEdit, Versioning: VersioningEnabled, Record: &object.Record{Tags: object.Tags{Values: secret}}, Registers: object.TagsRegister})
			link.finishMaintenance()
			checkTags("next edit", object.Tags{Values: secret})
		})
	}
}

func TestSelfCopyHasAlternativeTagsBeforeAnyMerge(t *testing.T) {
	link, expected := newTestLink(t), object.Tags{Alternatives: [][]object.Pair{{{Name: "access", Value: "secret"}}}}
	record := makePublicRecord()
	record.Tags = expected
	source := link.a.write(&Write{Operation: OperationPut, Versioning: VersioningEnabled, Record: record}).Version
	link.finishMaintenance()
	// The gateway may have read the source before a merge added the alternatives, so the write lacks them.
	if copied, _ := link.b.read(link.b.writeSelfCopy(2, source)); !copied.Tags.HasSameValues(&expected) {
		t.Errorf("the self-copy has the tags %+v, expected %+v", copied.Tags, expected)
	}
}
