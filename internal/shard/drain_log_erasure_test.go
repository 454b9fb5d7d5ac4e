package shard

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

func (r *testReplica) eraseDrainedKeys() (commandCount int) {
	for scan := r.NewDrainLogScan(); !scan.IsFinished(); {
		if command := require.Value(scan.PlanErasure()); len(command.Rows) > 0 {
			r.run(&command)
			commandCount++
		}
	}
	return commandCount
}

func (r *testReplica) hasRowWithText(text string) (found bool) {
	iterator := require.Value(r.table.Load().NewIterator([]byte{0}, []byte{0xff}))
	for isValid := iterator.First(); isValid && !found; isValid = iterator.Next() {
		found = bytes.Contains(iterator.Row().Value, []byte(text))
	}
	require.NoError(r.t, iterator.Close())
	return found
}

func TestErasureRemovesOnlyPurgedAndUnlistedKeysFromTheDrainLog(t *testing.T) {
	link := newTestLink(t)
	a, b := link.a, link.b
	a.put(makeNamedKey("unlisted"), "body")
	link.shipAll()
	expected := []string{"purged/recreated"}
	a.put(makeNamedKey(expected[0]), "body")
	for index := range 600 { // Their pages need several steps.
		expected = append(expected, fmt.Sprint("kept/", index))
		a.put(makeNamedKey(fmt.Sprint("kept/", index)), "body")
		a.put(makeNamedKey(fmt.Sprint("purged/erased", index)), "body")
	}
	a.run(&AdvanceEpoch{Epoch: 2})
	b.run(&AdvanceEpoch{Epoch: 2})
	for range 2 { // The first only claims the entries.
		a.run(a.planAcknowledge(2000, 0, func(entry DirtyEntry) bool { return entry.Position%3 == 0 }))
	}
	var settlement SettleDeferred
	for _, entry := range a.listBacklog() {
		settlement.Entries = append(settlement.Entries, SettledEntry{Priority: PriorityNormal, Position: entry.Position, Result: EntryResult{Applied: object.AllRegisters}})
	}
	a.run(&settlement)
	b.purgePrefix("purged/")
	b.put(makeNamedKey(expected[0]), "body")
	link.shipAll()
	link.finishMaintenance()
	a.run(&AdvanceEpoch{Epoch: 3})
	unshippedKey := makeNamedKey("purged/unshipped")
	a.put(unshippedKey, "body")

	if a.eraseDrainedKeys() == 0 || a.eraseDrainedKeys() != 0 {
		t.Error("expected commands from the first scan and none from the second")
	}
	a.run(&FinishErasure{})
	for _, text := range []string{"purged/erased", "unlisted"} {
		if a.hasRowWithText(text) {
			t.Errorf("a row still contains %q", text)
		}
	}
	actual := a.listDrainedNames(1, KeyFilter{})
	slices.Sort(actual)
	if slices.Sort(expected); !slices.Equal(actual, expected) {
		t.Errorf("the drain log has %d keys, expected %d: %s", len(actual), len(expected), strings.Join(actual, " "))
	}
	if !slices.ContainsFunc(a.listBacklog(), func(entry DirtyEntry) bool { return entry.Key == unshippedKey && entry.GetEpoch() == 3 }) {
		t.Errorf("the backlog lacks %v", unshippedKey)
	}
}
