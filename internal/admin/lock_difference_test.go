package admin

import (
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestVerifyTellsAnUnshippedLockEditFromALostOne(t *testing.T) {
	uploaded, edited := object.Version{Epoch: 1, Sequence: 1}, object.Version{Epoch: 1, Sequence: 2}
	var hasher recordHasher
	var record object.Record
	record.SetVersions(object.AllRegisters, uploaded)
	unlocked := hasher.summarizeRecord(object.Key{Name: "key"}, &record)
	record.Content.Lock = &object.Lock{LegalHold: object.LegalHoldOn, LegalHoldVersion: edited}
	pair := recordPair{hasher.summarizeRecord(object.Key{Name: "key"}, &record), unlocked}
	for shipped, expected := range map[object.Version]DifferenceKind{uploaded: DifferenceUnshipped, edited: DifferenceDiverged} {
		bounds := map[topology.Site]versionBounds{topology.ClusterA: {started: edited, shipped: shipped}}
		if actual := pair.classifyDifference(bounds, pair); actual.kind != expected {
			t.Errorf("with the shipped version %v, the difference is %q, expected %q", shipped, actual.kind, expected)
		}
	}
}
