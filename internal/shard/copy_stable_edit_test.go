package shard

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

// checkCopyInheritsStableKeyEdit lets cluster a collect a revocation of epoch 2 and overwrite it, while a self-copy that inherits it is unshipped.
// It returns an error if the self-copy ends as public or without the tag of that edit in either cluster.
func checkCopyInheritsStableKeyEdit(t *testing.T, steps ...string) (violation error) {
	var link *testLink
	var source object.VersionInfo
	if steps[0] == "use null source" {
		link = newTestLink(t)
		source.Version = link.a.write(&Write{ClusterVersion: release.VersionKeyUnits, Operation: OperationPut, Record: makePublicRecord()}).Version
	} else {
		link, _ = startSiblingTest(t)
		source = *link.a.write(&Write{Operation: OperationPut, Versioning: VersioningEnabled, Record: makePublicRecord()}).Target
	}
	link.b.write(&Write{
		Epoch: 2, Operation: OperationEdit, Versioning: VersioningEnabled, EditFlags: EditAllowsAbsentKey,
		Record: &object.Record{Tags: object.Tags{Values: []object.Pair{{Name: "access", Value: "secret"}}}}, Registers: object.ACLRegister | object.TagsRegister,
	})
	link.a.shipKeyUnit()
	link.a.run(&AdvanceEpoch{Epoch: 2})
	link.a.shipKey(object.Key{})
	revocation := link.b.readKeyUnit()
	link.b.write(&Write{
		Operation: OperationPut, Versioning: VersioningEnabled, Registers: object.HeadersRegister,
		Record: &object.Record{Content: object.Content{Source: &source.Version}},
	})
	for _, step := range steps {
		switch step {
		case "ship revocation":
			revocation.deliver()
			revocation.acknowledge()
			link.b.shipKey(object.Key{})
		case "collect source":
			link.a.run(&CollectTombstones{Stable: object.Epoch(1).GetEndVersion()})
		case "collect":
			link.a.collectTombstones()
		case "remove":
			link.a.writeRemoval(3, testKey.MakeVersionKey(source.GetID()))
		case "use legacy keys":
			link.a.moveSnapshotsToLegacyKeys()
		case "overwrite":
			link.a.write(&Write{
				Epoch: 3, Operation: OperationEdit, Versioning: VersioningExact, Key: testKey.MakeVersionKey(source.GetID()),
				Record: new(object.Record), Registers: object.ACLRegister,
			})
		}
	}
	link.b.shipKeyUnit()
	link.a.shipKeyUnit()
	link.finishMaintenance()
	link.finishMaintenance()
	for _, endpoint := range link.listEndpoints() {
		if versions := endpoint.listKeyVersions(); versions[0].isPublic || versions[0].tag != "secret" {
			violation = errors.Join(violation, fmt.Errorf("cluster %s holds %v, expected a private self-copy with the tag secret", endpoint.cluster, versions))
		}
	}
	return violation
}

func TestDelayedSelfCopyInheritsACollectedKeyEdit(t *testing.T) {
	for _, steps := range [][]string{
		{"ship revocation", "collect", "overwrite"},
		{"ship revocation", "overwrite", "collect"},
		{"collect source", "ship revocation", "overwrite", "collect"},
		{"overwrite", "ship revocation", "collect"},
	} {
		if err := checkCopyInheritsStableKeyEdit(t, steps...); err != nil {
			t.Errorf("with steps %q: %v", steps, err)
		}
	}
}

func TestDelayedSelfCopyInheritsAKeyEditThatArrivesOverwritten(t *testing.T) {
	for _, steps := range [][]string{
		{"collect source", "overwrite", "ship revocation", "collect"},
		{"collect source", "remove", "ship revocation", "collect"},
		{"remove", "ship revocation", "collect"},
		{"use null source", "collect source", "overwrite", "ship revocation", "collect"},
		{"use null source", "collect source", "remove", "ship revocation", "collect"},
	} {
		if err := checkCopyInheritsStableKeyEdit(t, steps...); err != nil {
			t.Errorf("with steps %q: %v", steps, err)
		}
	}
}

// moveSnapshotsToLegacyKeys stores a copy of each snapshot under its key without object.KeyEdit.HasSnapshotPrefix, and deletes the original.
func (e *testEndpoint) moveSnapshotsToLegacyKeys() {
	keys, batch, movedCount := e.listStoredKeys(), e.table.Load().NewBatch(), 0
	tx := transaction{Shard: e.Shard, batch: batch}
	for _, key := range keys {
		if edit, _ := key.ParseKeyEdit(); edit.HasSnapshotPrefix {
			row, _, err := batch.Get(makeRecordKey(key))
			require.NoError(e.t, err)
			edit.HasSnapshotPrefix, movedCount = false, movedCount+1
			moved := recordRow{key: edit.MakeKey(testKey), rowKey: makeRecordKey(edit.MakeKey(testKey))}
			batch.Set(moved.rowKey, bytes.Clone(row.Value), rowstore.Body{})
			require.NoError(e.t, tx.updateKeyEditIndex(&moved, true))
			require.NoError(e.t, tx.removeKeyEdit(key))
		}
	}
	if require.NoError(e.t, batch.Commit()); movedCount == 0 {
		e.t.Fatalf("cluster %s has no snapshot among %v", e.cluster, keys)
	}
}

func TestDelayedSelfCopyInheritsFromLegacySnapshot(t *testing.T) {
	if err := checkCopyInheritsStableKeyEdit(t, "overwrite", "use legacy keys", "ship revocation", "collect"); err != nil {
		t.Error(err)
	}
}
