package shard

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/tools/knownbug"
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
	rowCount := 0
	for _, key := range remover.listStoredKeys() {
		if edit, _ := key.ParseKeyEdit(); edit.Flags&object.KeyEditIsSibling != 0 {
			rowCount++
		}
	}
	if rowCount > 2*copyCount {
		return fmt.Errorf("cluster %s holds %d rows of siblings, expected at most %d", remover.cluster, rowCount, 2*copyCount)
	}
	return nil
}

func TestRemovedSiblingsAddNoRowsForCopiesOfThePeer(t *testing.T) {
	if err := checkSiblingRowCount(t, 4); err != nil {
		t.Error(err)
	}
}

func TestRemovedSiblingsAddFewRowsForLocalCopies(t *testing.T) {
	knownbug.ExpectFailure(t, "fix8-02-local-copies", checkSiblingRowCount(t, 3))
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
