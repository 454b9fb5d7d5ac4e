package maintenance

import (
	"reflect"
	"testing"

	"github.com/epochstore/epochstore/internal/shard"
)

func TestEvictionStartsWithTheOldestCopiesOfTheOldestHold(t *testing.T) {
	holds := []shard.Hold{
		{Epoch: 1, NextSequence: 100}, // A purge has deleted its copies.
		{Epoch: 2, CopyCount: 4, EvictedBelow: 6, NextSequence: 10},
		{Epoch: 3, CopyCount: 12, NextSequence: 12},
	}
	for share, expected := range map[float64][]shard.ReleaseHeld{
		0.01: {{Epoch: 2, Below: 7}},
		0.5:  {{Epoch: 2, Below: 10}, {Epoch: 3, Below: 4}},
		1:    {{Epoch: 2, Below: 10}, {Epoch: 3, Below: 12}},
	} {
		if templates := planEviction(holds, share); !reflect.DeepEqual(templates, expected) {
			t.Errorf("the share %v selects %+v, expected %+v", share, templates, expected)
		}
	}
}
