package shard

import (
	"testing"

	"github.com/epochstore/epochstore/internal/object"
)

func TestRepeatedDeletesOfOneKeyDoNotStopTheCollection(t *testing.T) {
	const fastClock, slowClock = 130_000, 101_000
	link := newTestLink(t)
	link.a.write(&Write{Operation: OperationPut, Time: fastClock, Record: new(object.Record)})
	for range 3 {
		link.a.write(&Write{Operation: OperationDelete, Time: slowClock})
	}
	link.shipAll()
	link.a.run(&CollectTombstones{Stable: link.a.getStable(), Time: slowClock})
	if count := link.a.GetTombstoneCount(); count != 1 {
		t.Errorf("%d entries await collection, expected only that of the last delete", count)
	}
}
