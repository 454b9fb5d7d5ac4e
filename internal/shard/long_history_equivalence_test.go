package shard

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func newUnindexedLink(t testingT) *testLink {
	a, b := &testEndpoint{testReplica: newUnindexedReplica(t, topology.ClusterA)}, &testEndpoint{testReplica: newUnindexedReplica(t, topology.ClusterB)}
	a.peer, b.peer = b, a
	return &testLink{t: t, a: a, b: b}
}

// drawKeyWrite returns a random write of testKey. It is one of kinds if the key admits that, and otherwise an edit or an upload.
func (e *testEndpoint) drawKeyWrite(t *rapid.T, versioning Versioning, kinds []string) *Write {
	w := &Write{Operation: OperationEdit, MayMissVersioning: versioning == VersioningOff, Versioning: versioning, Record: new(object.Record), EditFlags: EditAllowsAbsentKey}
	w.Record.Tags.Values = []object.Pair{{Value: e.getStatus().Version.String()}}
	for _, permission := range []object.Permission{object.PermissionRead, object.PermissionWriteACL} {
		if rapid.Bool().Draw(t, "is granted") {
			w.Record.ACL.Grants = append(w.Record.ACL.Grants, object.Grant{Grantee: object.AllUsers, Permission: permission})
		}
	}
	w.Registers = rapid.SampledFrom([]object.Registers{object.ACLRegister, object.TagsRegister}).Draw(t, "registers")
	kind, versions := rapid.SampledFrom(kinds).Draw(t, "kind"), e.listKeyVersions()
	if kind == "upload" || len(versions) == 0 {
		w.Operation, w.EditFlags = OperationPut, 0
		return w
	}
	found := versions[0]
	if kind == "remove" || kind == "edit by ID" || kind == "grantee by ID" {
		if found = rapid.SampledFrom(versions).Draw(t, "version"); kind == "remove" && rapid.Bool().Draw(t, "is null") {
			found = testKeyVersion{} // The null version need not exist.
		}
		if w.Key, w.Versioning, w.MayMissVersioning, w.EditFlags = testKey.MakeVersionKey(found.GetID()), VersioningExact, false, 0; w.Key.IsObject() {
			w.EditFlags = EditBound
		}
	}
	switch origin := found.GetPosition().GetOrigin(); {
	case kind == "remove", kind == "delete":
		w.Operation = OperationDelete
	case kind == "bound":
		w.EditFlags = EditBound
	case kind == "derived" && versioning != VersioningOff:
		w.EditFlags = EditDerivesTarget
	case (kind == "grantee" && versioning != VersioningOff) || kind == "grantee by ID":
		record, _ := e.read(testKey.MakeVersionKey(found.GetID()))
		w.Registers, w.Record.ACL.Delegation = object.ACLRegister, object.NewDelegation(record, object.ACLRegister, e.GetEpoch(), w.Record.ACL.Grants)
	case kind == "copy" && versioning == VersioningEnabled && origin.Epoch < e.GetEpoch():
		w.Operation, w.Record.Content.Source, w.EditFlags = OperationPut, &origin, EditKeepsRestatedGrants
		w.Registers |= object.HeadersRegister | object.ACLRegister
	}
	return w
}

// drawPartOfUnit returns a random subset of the backlog as one unit, in which some versions lack their bodies.
func (e *testEndpoint) drawPartOfUnit(t *rapid.T) *Merge {
	merge := &Merge{Epoch: e.GetEpoch(), HasUnits: true, IsPull: rapid.Bool().Draw(t, "is pull")}
	for _, offer := range e.readKeyUnit().merge.Offers {
		selection := rapid.SampledFrom([]string{"offer", "omit", "offer without body"}).Draw(t, "selection")
		if selection == "offer without body" && offer.Record.HasContent() {
			offer.Record.Content.Size = 1
		}
		if selection != "omit" {
			merge.Offers = append(merge.Offers, offer)
		}
	}
	merge.Units = []Unit{{End: len(merge.Offers)}}
	return merge
}

// requireEqualVersions fails unless r and reference show the same versions, with the same value and version in each register.
func (r *testReplica) requireEqualVersions(reference *testReplica) {
	describeVersions := func(replica *testReplica) (versions []string) {
		require.NoError(r.t, replica.ScanRecords(object.Key{}, func(_ object.Key, record *object.Record) bool {
			if record.IsVisible() {
				versions = append(versions, fmt.Sprintln(record.GetVersionID(), record.GetVersions(), record.Content.Flags, record.Tags.Values, record.ACL.Grants, record.ACL.IsCancelled()))
			}
			return true
		}))
		return versions
	}
	if actual, expected := describeVersions(r), describeVersions(reference); !slices.Equal(actual, expected) {
		r.t.Fatalf("cluster %s holds\n%v, expected\n%v", r.cluster, actual, expected)
	}
}

// The reference keeps every key edit, and reads the whole history in each settlement.
func TestCoalescingAndSlicesChangeNoVersion(t *testing.T) {
	actions := []string{"failover", "repeat", "write", "write", "write", "ship", "repeat", "collect", "send", "deliver", "deliver part", "slice", "index"}
	states := []Versioning{VersioningEnabled, VersioningEnabled, VersioningEnabled, VersioningEnabled, VersioningSuspended, VersioningOff}
	allKinds := []string{"edit", "upload", "remove", "edit", "edit by ID", "bound", "derived", "grantee", "grantee by ID", "copy", "delete", "upload"}
	rapid.Check(t, func(t *rapid.T) {
		actual, reference, epoch := newUnindexedLink(t), newUnindexedLink(t), object.Epoch(1)
		links := []*testLink{actual, reference}
		conversion := &IndexLifetimes{RowLimit: 2, ShortHistoryLength: rapid.SampledFrom([]uint64{1, 3, 100}).Draw(t, "short history length")}
		for _, endpoint := range actual.listEndpoints() {
			if endpoint.defersKeySlices = true; rapid.IntRange(0, 7).Draw(t, "is indexed later") != 7 {
				endpoint.run(conversion)
			}
		}
		// Only without coalescing do both links have the same offers, and so the same parts of a unit.
		writeVersion := rapid.SampledFrom([]release.ClusterVersion{release.VersionRecoveryRules, release.VersionSettledKeys}).Draw(t, "cluster version")
		var knownStates [2]Versioning
		var offers [][2]*testOffer
		for _, link := range links { // Most histories then fail over with unshipped versions.
			for index := range 4 {
				if link.a.uploadPublicVersion(); index == 1 {
					link.shipAll()
				}
			}
		}
		for range rapid.IntRange(5, 40).Draw(t, "step count") {
			primary, side := int(1-epoch%2), rapid.IntRange(0, 1).Draw(t, "cluster")
			switch action := rapid.SampledFrom(actions).Draw(t, "action"); action {
			case "write", "repeat":
				if state := rapid.SampledFrom(states).Draw(t, "versioning"); state != VersioningOff {
					knownStates[primary] = state
				}
				kinds, writeCount := allKinds, 1
				if action == "repeat" { // Only edits of one kind make each other redundant.
					repeated := rapid.SampledFrom([]string{"edit", "derived", "bound", "grantee"}).Draw(t, "repeated kind")
					kinds, writeCount = []string{repeated, repeated, rapid.SampledFrom(allKinds).Draw(t, "other kind")}, 12
				}
				for range writeCount {
					actual.listEndpoints()[primary].finishKeySlices()
					encoded := codec.Encode(reference.listEndpoints()[primary].drawKeyWrite(t, knownStates[primary], kinds))
					for _, link := range links {
						w := new(Write)
						require.Value(w.UnmarshalMsg(encoded))
						w.ClusterVersion = writeVersion
						result := link.listEndpoints()[primary].write(w)
						t.Logf("operation %d of %q with versioning %d, registers %d, flags %d and grants %v: %v", w.Operation, w.Key.Name, w.Versioning, w.Registers, w.EditFlags, w.Record.ACL.Grants, result.Version)
					}
				}
			case "failover":
				epoch++
				for _, link := range links {
					link.listEndpoints()[1-primary].run(&AdvanceEpoch{Epoch: epoch})
				}
			case "ship", "send":
				offers = append(offers, [2]*testOffer{actual.listEndpoints()[side].readKeyUnit(), reference.listEndpoints()[side].readKeyUnit()})
				for _, offer := range offers[len(offers)-1] {
					if action == "ship" {
						offer.deliver()
						offer.acknowledge()
						offer.sender.shipKey(object.Key{})
					}
				}
			case "deliver":
				if len(offers) > 0 {
					for _, offer := range rapid.SampledFrom(offers).Draw(t, "offer") {
						offer.deliver()
					}
				}
			case "deliver part":
				if writeVersion < release.VersionRecoveryRules {
					merge := reference.listEndpoints()[side].drawPartOfUnit(t)
					for _, link := range links {
						link.listEndpoints()[side].listBacklog()
						link.listEndpoints()[1-side].run(merge)
					}
				}
			case "collect":
				stable := object.MinVersion(actual.listEndpoints()[side].getStable(), reference.listEndpoints()[side].getStable())
				for _, link := range links {
					link.listEndpoints()[side].run(&CollectTombstones{Stable: stable})
				}
			case "slice":
				actual.listEndpoints()[side].run(&SettleKeySlice{Key: testKey, RowLimit: 1})
			case "index":
				actual.listEndpoints()[side].run(conversion)
			}
			for index, endpoint := range actual.listEndpoints() {
				if endpoint.state.SettlementPassCount == 0 {
					endpoint.requireEqualVersions(reference.listEndpoints()[index].testReplica)
				}
			}
		}
		actual.a.defersKeySlices, actual.b.defersKeySlices = false, false
		for range 3 {
			for _, link := range links {
				link.a.shipKeyUnit()
				link.b.shipKeyUnit()
				link.finishMaintenance()
			}
		}
		actual.a.requireEqualVersions(reference.a.testReplica)
		actual.b.requireEqualVersions(reference.b.testReplica)
	})
}

func TestLifetimeIndexFindsTheHighestVersionAtAWrite(t *testing.T) {
	const positionCount = 3000 // The index has three levels.
	replica := newTestReplica(t, topology.ClusterA)
	tx := &transaction{Shard: replica.Shard, batch: replica.table.Load().NewBatch()}
	defer tx.batch.Abort()
	ends := make([]object.Version, positionCount)
	makePosition := func(index int) object.VersionID {
		return object.VersionID{Version: object.Version{Epoch: 1, Sequence: uint64(index) + 1}}
	}
	for round := range 3 { // The last round removes every row.
		for step := range positionCount {
			index := step * 1237 % positionCount
			if ends[index] = (object.Version{}); round < 2 && index%5 != round {
				ends[index] = object.Version{Epoch: 2, Sequence: uint64(index * (7919 + round) % 1000)}
			}
			require.NoError(t, openLifetimeIndex(tx.batch, testKey).setLifetime(tx, makePosition(index), ends[index]))
			start, write := step*71%positionCount, object.Version{Epoch: 2, Sequence: uint64(900 + step%100)}
			var expected object.VersionID
			for lower := start; lower >= 0 && expected == (object.VersionID{}); lower-- {
				if ends[lower].After(write) {
					expected = makePosition(lower)
				}
			}
			if actual := require.Value(openLifetimeIndex(tx.batch, testKey).findPosition(makePosition(start), true, write)); actual != expected {
				t.Fatalf("findPosition(%v, true, %v) = %v, expected %v", makePosition(start), write, actual, expected)
			}
		}
	}
	nodes := require.Value(tx.batch.NewIterator([]byte{prefixLifetimeNode}, []byte{prefixLifetimeNode + 1}))
	if nodes.First() {
		t.Errorf("the empty index has the node %q", nodes.Key())
	}
	require.NoError(t, nodes.Close())
}

func TestBatchDecodesEachNodeOfALifetimeIndexOnce(t *testing.T) {
	const versionCount = 4 * shortHistoryLength
	replica, merge := newTestReplica(t, topology.ClusterB), &Merge{Epoch: 1, HasUnits: true, Units: []Unit{{End: versionCount}}}
	replica.onViolation = nil // Its checks read rows.
	for sequence := range uint64(versionCount) {
		version := object.Version{Epoch: 1, Sequence: sequence + 1}
		offer := Offer{Key: testKey.MakeVersionKey(object.VersionID{Version: version}), Record: object.Record{Content: object.Content{Flags: object.ContentHasVersionID}}}
		offer.Record.SetVersions(object.AllRegisters, version)
		merge.Offers = append(merge.Offers, offer)
	}
	var counter atomic.Int64
	rowReadCounter.Store(&counter)
	defer rowReadCounter.Store(nil)
	replica.run(merge)
	if rowLimit := int64(shortHistoryLength + 16); counter.Load() > rowLimit { // The first rows are read to build the index.
		t.Errorf("the merge of %d versions decoded %d rows, expected at most %d", versionCount, counter.Load(), rowLimit)
	}
}
