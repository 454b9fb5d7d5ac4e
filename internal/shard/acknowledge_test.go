package shard

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/knownbug"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

func TestResultIncludesRegistersThatThePeerOverwroteBeforeTheOffer(t *testing.T) {
	const all, tags, acl = object.AllRegisters, object.TagsRegister, object.ACLRegister
	for name, test := range map[string]struct {
		body                string
		edited, overwritten object.Registers
		expected            EntryResult
	}{
		"an upload":        {"unshipped", all, all, EntryResult{Superseded: all}},
		"an empty upload":  {"", all, all, EntryResult{Superseded: all}},
		"an edit":          {"", tags, all, EntryResult{Superseded: tags}},
		"one of two edits": {"", tags | acl, acl, EntryResult{Applied: tags, Superseded: acl}},
	} {
		link := newTestLink(t)
		link.a.put(testKey, "shipped")
		link.a.shipKey(testKey)
		if test.edited == all {
			link.a.put(testKey, test.body)
		} else {
			link.a.write(&Write{Operation: OperationEdit, Registers: test.edited, Record: new(object.Record)})
		}
		entry := link.a.listBacklog()[0]
		if test.overwritten == all {
			link.b.write(&Write{Epoch: 2, Operation: OperationDelete})
		} else {
			link.b.write(&Write{Epoch: 2, Operation: OperationEdit, Registers: test.overwritten, Record: new(object.Record)})
		}
		link.b.shipKey(testKey)

		record, err := link.a.GetRecord(testKey)
		require.NoError(t, err)
		if actual := link.a.ComputeResult(&entry, record, 0); actual != test.expected {
			t.Errorf("%s has the result %+v, expected %+v", name, actual, test.expected)
		}
	}
}

func TestDeferredEntryIsSupersededOnlyIfItsSuccessorWas(t *testing.T) {
	const all = object.AllRegisters
	for _, expected := range []EntryResult{{Applied: all}, {Superseded: all}} {
		link := newTestLink(t)
		deleteOnPeer := func() { link.b.write(&Write{Epoch: 2, Operation: OperationDelete}) }
		link.a.put(testKey, "slow")
		slow := link.a.listBacklog()[0]
		link.a.put(testKey, "fast")
		expectedBody := ""
		if expected.Superseded != 0 {
			deleteOnPeer()
			expectedBody = "fast"
		}
		successor := link.a.readOffer(testKey)
		successor.settle.Entries = successor.settle.Entries[1:]
		successor.deliver()
		successor.acknowledge()
		deleteOnPeer()
		link.b.shipKey(testKey)

		link.a.run(&SettleDeferred{Entries: []SettledEntry{{Priority: PriorityNormal, Position: slow.Position, Result: EntryResult{Superseded: all}}}})
		link.a.requireRetained(1, expectedBody)
		if page, err := link.a.ReadDrainLog(1, KeyFilter{}, 0); err != nil || len(page.Keys) != 1 || page.Keys[0].Result != expected {
			t.Errorf("the drain log has %+v (error %v), expected the result %+v", page.Keys, err, expected)
		}
	}
}

// The entry of the tag edit stays deferred. That of the later ACL edit is cleared only if isLaterEntryCleared is set.
func TestSupersededEditOfADeferredEntryIsRetained(t *testing.T) {
	for _, isLaterEntryCleared := range []bool{false, true} {
		link := newTestLink(t)
		link.a.put(testKey, "shipped")
		link.a.shipKey(testKey)
		link.a.write(&Write{Operation: OperationEdit, Registers: object.TagsRegister, Record: new(object.Record)})
		link.a.listBacklog()
		link.a.write(&Write{Operation: OperationEdit, Registers: object.ACLRegister, Record: new(object.Record)})
		link.b.write(&Write{Epoch: 2, Operation: OperationEdit, Registers: object.TagsRegister, Record: new(object.Record)})
		entries := link.a.listBacklog()
		settleEntry := func(entry *DirtyEntry) {
			record, _ := link.a.read(testKey)
			outcomes := link.b.run(&Merge{Epoch: link.a.GetEpoch(), Offers: []Offer{{Key: testKey, Record: *record}}}).([]Outcome)
			result := link.a.ComputeResult(entry, record, outcomes[0])
			link.a.run(&SettleDeferred{Entries: []SettledEntry{{Priority: PriorityNormal, Position: entry.Position, Result: result}}})
		}
		if isLaterEntryCleared {
			settleEntry(&entries[1])
		}
		link.b.shipKey(testKey)
		settleEntry(&entries[0])

		page, err := link.a.ListRetained(1, KeyFilter{}, nil)
		require.NoError(t, err)
		if len(page.Keys) != 1 || page.Keys[0].Superseded != object.TagsRegister {
			err = fmt.Errorf("the retained copies are %+v, expected one with superseded tags", page.Keys)
		}
		if isLaterEntryCleared {
			knownbug.ExpectFailure(t, "undo8-03", err)
		}
		require.NoError(t, err)
	}
}
