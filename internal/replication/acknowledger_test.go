package replication

import (
	"testing"

	"github.com/epochstore/epochstore/internal/maintenance"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
)

func TestFirstDeferredIsTheOldestChangeOfABatch(t *testing.T) {
	older := shard.DirtyEntry{Position: 1, Key: object.Key{Name: "older"}, OldestChange: shard.ChangeStamp{Version: object.Version{Epoch: 1, Sequence: 7}}}
	newer := shard.DirtyEntry{Position: 2, Key: object.Key{Name: "newer"}, OldestChange: shard.ChangeStamp{Version: object.Version{Epoch: 3, Sequence: 1}}}
	batch := &offerBatch{
		end: 3, deferred: []shard.DeferredEntry{deferEntry(&newer, nil)},
		entries: []*shard.DirtyEntry{&older}, merge: shard.Merge{Offers: make([]shard.Offer, 1)}, outcomes: []shard.Outcome{shard.OutcomeNeedContent},
	}
	a := &acknowledger{worker: &worker{shipments: newShipmentTable(), Leader: &maintenance.Leader{}}, final: shard.Acknowledge{From: 1}}
	if err := a.addFinalBatch(batch); err != nil {
		t.Fatal(err)
	}
	command := &a.final
	if len(command.Deferred) != 2 || command.FirstDeferred != older.OldestChange.Version {
		t.Errorf("%d entries are deferred from version %v, expected 2 from %v", len(command.Deferred), command.FirstDeferred, older.OldestChange.Version)
	}
}
