package shard

import (
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

// mergeRecord merges the record that the peer has for key, and requires that a full settlement would change nothing.
func (e *testEndpoint) mergeRecord(key object.Key) {
	e.run(&Merge{HasUnits: true, Offers: []Offer{{Key: key, Record: *require.Value(e.peer.GetRecord(key))}}})
	e.requireSettled()
}

func TestRevocationBeneathATargetReachesTheSelfCopyOfItsVersion(t *testing.T) {
	link := newTestLink(t)
	source := testKey.MakeVersionKey(link.a.write(&Write{Operation: OperationPut, Versioning: VersioningEnabled, Record: makePublicRecord()}).Target.GetID())
	link.shipAll()
	link.a.write(&Write{Operation: OperationEdit, Versioning: VersioningEnabled, Record: new(object.Record), Registers: object.ACLRegister})
	target := link.a.addKeyVersion()
	selfCopy := link.b.writeSelfCopy(2, source.GetVersion())
	link.b.mergeRecord(target)
	link.b.mergeRecord(source)
	if grants := require.Value(link.b.GetRecord(selfCopy)).ACL.Grants; len(grants) > 0 {
		t.Errorf("the self-copy has the grants %v, expected none", grants)
	}
}

func TestVersionBeneathATargetTurnsAPlainDeleteIntoAMarker(t *testing.T) {
	link := newTestLink(t)
	lowest := link.a.addKeyVersion()
	link.b.write(&Write{MayMissVersioning: true, Epoch: 2, Operation: OperationDelete})
	link.b.addKeyVersion()
	link.b.editKey(4, object.TagsRegister)
	link.b.mergeRecord(lowest)
	if null := require.Value(link.b.GetRecord(testKey)); !isDeleteMarker(null) {
		t.Errorf("the null version is %+v, expected a delete marker", null)
	}
}

func TestVersionsBeneathATargetLoseTheirGrantsWithoutOtherReads(t *testing.T) {
	link, unshipped := newEditedHotKey(t)
	link.b.limitReadableVersions([]object.Key{unshipped[0].Key}, func() {
		link.b.run(&Merge{HasUnits: true, Offers: slices.Clone(unshipped), Units: []Unit{{End: len(unshipped)}}})
	})
	link.b.requireSettled()
	for _, offer := range unshipped {
		if record := require.Value(link.b.GetRecord(offer.Key)); !record.HasContent() || len(record.ACL.Grants) > 0 {
			t.Errorf("version %v is %+v, expected private content", offer.Key.GetVersionID(), record)
		}
	}
}

func TestPendingVersionTakesAKeyEditFromItsTargetInAUnitOfLowerVersions(t *testing.T) {
	link := newTestLink(t)
	link.a.addKeyVersion()
	link.shipAll()
	lower, previousTarget, pending := link.a.addKeyVersion(), link.a.addKeyVersion(), link.a.putVersion(testKey, "body")
	link.b.editKey(2, object.ACLRegister)
	link.b.mergeRecord(previousTarget)
	pull := &Merge{HasUnits: true, IsPull: true, Units: []Unit{{End: 2}}}
	for _, key := range []object.Key{pending, lower} {
		pull.Offers = append(pull.Offers, Offer{Key: key, Record: *require.Value(link.a.GetRecord(key))})
	}
	if outcomes := link.b.run(pull).([]Outcome); outcomes[0].IsSettled() || !outcomes[1].IsSettled() {
		t.Fatalf("the outcomes are %v, expected that only the lower version merges", outcomes)
	}
	if grants := require.Value(link.b.GetRecord(previousTarget)).ACL.Grants; len(grants) > 0 {
		t.Errorf("the previous target has the grants %v, expected none", grants)
	}
}
