package shard

import (
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

func (r *testReplica) editTags(key object.Key, flags EditFlags) WriteResult {
	return r.write(&Write{Operation: OperationEdit, Key: key, Registers: object.TagsRegister, EditFlags: flags, Record: new(object.Record)})
}

func TestEditOfAbsentKeyFailsAfterDeleteOfTheSameEpoch(t *testing.T) {
	replica := newTestReplica(t, topology.ClusterB)
	replica.run(&AdvanceEpoch{Epoch: 2})
	requireStatus(t, replica.editTags(testKey, 0), StatusNoSuchKey)
	requireStatus(t, replica.editTags(testKey, EditAllowsAbsentKey), StatusApplied)
	requireStatus(t, replica.editTags(testKey, EditAllowsAbsentKey), StatusApplied)
	if keys, _ := replica.listKeys(makeNamedKey("")); len(keys) > 0 {
		t.Fatalf("the edit created %v", keys)
	}
	replica.write(&Write{Operation: OperationDelete})
	requireStatus(t, replica.editTags(testKey, EditAllowsAbsentKey), StatusNoSuchKey)
	replica.purgePrefix("p/")
	requireStatus(t, replica.editTags(makeNamedKey("p/k"), EditAllowsAbsentKey), StatusNoSuchKey)
}

func TestSelfCopyWritesACLUnlessItRestatesGrants(t *testing.T) {
	type grants = []object.Grant
	owner := object.Grant{Grantee: "owner", Permission: object.PermissionFullControl}
	public, friend := object.Grant{Grantee: object.AllUsers, Permission: object.PermissionRead}, object.Grant{Grantee: "friend", Permission: object.PermissionRead}
	for name, test := range map[string]struct {
		current, requested grants
		writesACL          bool
	}{
		"restated":                   {grants{public}, grants{public}, false},
		"reordered, with the owner":  {grants{public, friend}, grants{owner, friend, public}, false},
		"private again":              {nil, nil, true},
		"only the owner again":       {grants{owner}, grants{owner}, true},
		"one of two grants revoked":  {grants{public, friend}, grants{friend}, true},
		"granted for the first time": {nil, grants{public}, true},
	} {
		replica := newTestReplica(t, topology.ClusterA)
		replica.write(&Write{Operation: OperationPut, Record: &object.Record{Content: object.Content{Owner: owner.Grantee}, ACL: object.ACL{Grants: test.current}}})
		result := replica.write(&Write{
			Operation: OperationEdit, Registers: object.HeadersRegister | object.ACLRegister, EditFlags: EditKeepsRestatedGrants,
			Record: &object.Record{ACL: object.ACL{Grants: test.requested}},
		})
		if record, _ := replica.read(testKey); (record.ACL.Version == result.Version) != test.writesACL || record.Headers.Version != result.Version {
			t.Errorf("%s: versions are %v, expected writesACL = %t", name, record.GetVersions(), test.writesACL)
		}
	}
}

func TestConditionDetectsContentThatDrainsInBeneathANewerEdit(t *testing.T) {
	link := newTestLink(t)
	link.a.put(testKey, "old")
	link.a.shipKey(testKey)
	link.a.put(testKey, "new")
	link.b.run(&AdvanceEpoch{Epoch: 2})
	observed := link.b.editTags(testKey, 0).Versions
	link.a.shipKey(testKey)
	requireStatus(t, link.b.write(&Write{Operation: OperationDelete, Condition: &Condition{IfVersions: observed}}), StatusRecordChanged)
}

func TestDateOutlivesDeleteUntilTheClockHasPassedIt(t *testing.T) {
	const fastClock, slowClock = 130_000, 101_000
	for name, deletion := range map[string]Operation{"delete": OperationDelete, "purge": OperationDeletePrefix} {
		link := newTestLink(t)
		link.a.write(&Write{Operation: OperationPut, Time: fastClock, Record: new(object.Record)})
		link.b.run(&AdvanceEpoch{Epoch: 2})
		link.shipAll()
		link.b.write(&Write{Operation: deletion, Time: slowClock})
		link.shipAll()
		sweep := link.b.planSweep()
		sweep.Time = slowClock + 2000
		link.b.run(sweep)
		link.b.run(&CollectTombstones{Stable: link.b.getStable(), Time: sweep.Time})
		link.b.write(&Write{Operation: OperationPut, Time: slowClock + 4000, Record: new(object.Record)})
		if record, _ := link.b.read(testKey); record.GetLastModified() < fastClock+1000 {
			t.Errorf("%s: the new object has the date %d, expected a second after %d", name, record.GetLastModified(), fastClock)
		}
	}
}

func TestSelfCopyDoesNotGrantAgainToAnUploaderWhoIsNotTheOwner(t *testing.T) {
	replica := newTestReplica(t, topology.ClusterA)
	acl := object.ACL{Grants: object.Grants{{Grantee: "uploader", Permission: object.PermissionRead}}}
	upload := replica.write(&Write{Operation: OperationPut, Record: &object.Record{Content: object.Content{Owner: "uploader"}, ACL: acl}})
	replica.write(&Write{
		Operation: OperationEdit, Registers: object.HeadersRegister | object.ACLRegister, EditFlags: EditKeepsRestatedGrants, ClusterVersion: release.VersionKeyUnits,
		Record: &object.Record{Content: object.Content{Owner: "bucket owner"}, ACL: acl},
	})
	if record, _ := replica.read(testKey); record.ACL.Version != upload.Version {
		t.Errorf("the ACL has version %v, expected that of the upload, %v", record.ACL.Version, upload.Version)
	}
}
