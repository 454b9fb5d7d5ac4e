package shard

import (
	"testing"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/object"
)

func TestRemovedSiblingsAddBoundedRowsForLocalCopies(t *testing.T) {
	const attemptCount, maxRowCount = MaxStaleSelfCopyCount + 8, 1024
	link, source := startSiblingTest(t)
	writeCopies := func(e *testEndpoint, epoch object.Epoch) (copies []object.Key) {
		for range attemptCount {
			record := makePublicRecord()
			record.Content.Source = &source
			result := e.write(&Write{
				Epoch: epoch, Operation: OperationPut, Versioning: VersioningEnabled, IsKeyUnsettled: true,
				Record: record, Registers: object.HeadersRegister | object.ACLRegister, EditFlags: EditKeepsRestatedGrants,
			})
			if result.Status == StatusApplied {
				copies = append(copies, testKey.MakeVersionKey(result.Target.GetID()))
			}
		}
		if len(copies) != MaxStaleSelfCopyCount {
			t.Fatalf("epoch %d admitted %d self-copies, expected %d", epoch, len(copies), MaxStaleSelfCopyCount)
		}
		return copies
	}
	siblings := writeCopies(link.b, 2)
	for _, key := range writeCopies(link.a, 3) {
		link.a.writeRemoval(3, key)
	}
	link.b.shipKeyUnit()
	for _, key := range siblings {
		link.a.writeRemoval(3, key)
	}
	if rowCount := link.a.countSiblingRows(); rowCount == 0 || rowCount > maxRowCount {
		t.Errorf("cluster a holds %d rows of siblings, expected 1 to %d", rowCount, maxRowCount)
	}
}

func TestACLEditsOfAnUnsettledKeyKeepRecordSize(t *testing.T) {
	public := makePublicRecord().ACL.Grants
	makeEdit := func(grants object.Grants, flags EditFlags) *Write {
		return &Write{Operation: OperationEdit, Registers: object.ACLRegister, EditFlags: flags, Record: &object.Record{ACL: object.ACL{Grants: grants}}}
	}
	for name, makeSecondEdit := range map[string]func(found *object.Record) *Write{
		"grantee": func(found *object.Record) *Write {
			edit := makeEdit(public, EditIsByGrantee)
			edit.Record.ACL.Delegation = object.NewDelegation(found, object.ContentRegister|object.ACLRegister, 2, public)
			return edit
		},
		"self-copy": func(*object.Record) *Write {
			edit := makeEdit(nil, EditKeepsRestatedGrants)
			edit.Registers |= object.HeadersRegister
			return edit
		},
	} {
		link := newTestLink(t)
		link.a.write(&Write{Operation: OperationPut, Record: makePublicRecord()})
		link.finishMaintenance()
		measureLargestSize := func(pairCount int) (size int) {
			for range pairCount {
				for _, makeWrite := range []func(*object.Record) *Write{func(*object.Record) *Write { return makeEdit(public, EditBound) }, makeSecondEdit} {
					found, _ := link.b.read(testKey)
					write := makeWrite(found)
					write.Epoch, write.IsKeyUnsettled = 2, true
					if status := link.b.write(write).Status; status != StatusApplied && write.EditFlags != EditIsByGrantee {
						t.Fatalf("%s: the owner's edit has status %d, expected it to be applied", name, status)
					}
					size = max(size, len(codec.Append(nil, found)))
				}
			}
			return size
		}
		if initialSize, size := measureLargestSize(5), measureLargestSize(45); size > 2*initialSize {
			t.Errorf("%s: the record has %d bytes within 50 pairs of edits, expected at most twice the %d within 5", name, size, initialSize)
		}
	}
}
