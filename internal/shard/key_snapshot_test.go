package shard

import (
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
)

// writeVersionEdit empties the given registers of the version of key.
func (e *testEndpoint) writeVersionEdit(epoch object.Epoch, key object.Key, registers object.Registers) {
	e.write(&Write{Epoch: epoch, Operation: OperationEdit, Versioning: VersioningExact, Key: key, Record: new(object.Record), Registers: registers})
}

func (e *testEndpoint) countSnapshots() int {
	return len(slices.DeleteFunc(e.listStoredKeys(), func(key object.Key) bool { return !isSnapshotKey(key) }))
}

func TestRepeatedEditsOfOldVersionAddOneSnapshotPerRegister(t *testing.T) {
	for _, isStable := range []bool{false, true} {
		link, source := startSiblingTest(t)
		if isStable {
			link.a.run(&CollectTombstones{Stable: source})
		} else {
			source = link.a.write(&Write{Operation: OperationPut, Versioning: VersioningEnabled, Record: makePublicRecord()}).Version
		}
		key, initialBacklog := testKey.MakeVersionKey(object.VersionID{Version: source}), len(link.a.listBacklog())
		for index, epoch := range []object.Epoch{3, 5} {
			for range 20 {
				link.a.writeVersionEdit(epoch, key, object.TagsRegister)
				link.a.writeVersionEdit(epoch, key, object.ACLRegister)
			}
			epochCount := index + 1
			if snapshotCount, entryCount := link.a.countSnapshots(), len(link.a.listBacklog())-initialBacklog; snapshotCount != 2*epochCount || entryCount > 4*epochCount {
				t.Errorf("with isStable = %t, epoch %d leaves %d snapshots and %d backlog entries, expected %d and at most %d",
					isStable, epoch, snapshotCount, entryCount, 2*epochCount, 4*epochCount)
			}
		}
	}
}

// The first edit of epoch 3 takes a snapshot before the revocation arrives, so the edit that overwrites the revocation needs another.
func TestSnapshotKeepsRevocationThatArrivesBetweenTwoEdits(t *testing.T) {
	link, source := startSiblingTest(t)
	key := testKey.MakeVersionKey(object.VersionID{Version: source})
	link.a.writeVersionEdit(3, key, object.TagsRegister)
	link.b.writeVersionEdit(2, key, object.ACLRegister)
	link.b.shipKey(key)
	link.a.writeVersionEdit(3, key, object.ACLRegister)
	for _, stored := range link.a.listStoredKeys() {
		if record, _ := link.a.read(stored); isSnapshotKey(stored) && record.ACL.Version.Epoch == 2 {
			return
		}
	}
	t.Error("no snapshot of cluster a has the ACL of epoch 2")
}

// A bound edit reaches another upload only if that has the same ETag. After the upload's removal, only its snapshot can tell.
func TestBoundEditReachesSnapshotOfRemovedUpload(t *testing.T) {
	for name, putVersion := range map[string]func(*testEndpoint) object.Version{
		"multipart": (*testEndpoint).putMultipartVersion,
		"plain": func(e *testEndpoint) object.Version {
			return e.write(&Write{Operation: OperationPut, Versioning: VersioningEnabled, Record: &object.Record{Content: object.Content{MD5: [16]byte{1}}}}).Version
		},
	} {
		t.Run(name, func(t *testing.T) {
			link := newTestLink(t)
			putVersion(link.a)
			link.finishMaintenance()
			source := putVersion(link.a)
			requireStatus(t, link.b.write(makeBoundGrant(2)), StatusApplied)
			link.a.shipKeyUnit()
			link.a.run(&AdvanceEpoch{Epoch: 2})
			link.a.shipKey(object.Key{})
			edit := link.b.readKeyUnit()
			requireStatus(t, link.b.write(&Write{
				Operation: OperationPut, Versioning: VersioningEnabled, Registers: object.HeadersRegister,
				Record: &object.Record{Content: object.Content{Source: &source}},
			}), StatusApplied)
			link.a.writeRemoval(3, testKey.MakeVersionKey(object.VersionID{Version: source}))
			edit.deliver()
			edit.acknowledge()
			link.b.shipKey(object.Key{})
			link.a.collectTombstones()
			link.b.shipKeyUnit()
			link.a.shipKeyUnit()
			link.finishMaintenance()
			for _, endpoint := range link.listEndpoints() {
				if versions := endpoint.listKeyVersions(); versions[0].tag != "shared" {
					t.Errorf("cluster %s holds %v, expected a self-copy with the tag shared", endpoint.cluster, versions)
				}
			}
		})
	}
}
