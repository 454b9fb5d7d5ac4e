package shard

import (
	"testing"

	"github.com/epochstore/epochstore/internal/object"
)

// The key has two entries. The peer answers the second early, and its own upload arrives before the first is offered.
func TestFirstEntryOfAKeyFollowsTheEarlyResultOfItsSecond(t *testing.T) {
	for outcome, expected := range map[Outcome]EntryResult{
		0:                            {Applied: object.AllRegisters},
		Outcome(object.AllRegisters): {Superseded: object.AllRegisters},
	} {
		link := newSupersedingLink(t)
		link.a.put(testKey, "first")
		link.a.claimEntries()
		link.a.put(testKey, "second")
		head, _, _ := link.a.GetDirtyRange()
		link.a.run(&Acknowledge{From: head, To: head, ClaimsAll: true})
		entries := link.a.claimEntries()
		link.a.run(link.a.planEarlyAcknowledge(outcome, entries[1]))
		link.b.shipKey(testKey)
		record, _ := link.a.read(testKey)
		if actual := link.a.ComputeResult(&entries[0], record, 0); actual != expected {
			t.Errorf("after the early outcome %d, the first entry has the result %+v, expected %+v", outcome, actual, expected)
		}
	}
}
