package packing

import (
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/shard"
)

func TestVictimsFollowCounters(t *testing.T) {
	type sizes struct{ body, live uint32 } // In MiB.
	small := sizes{1, 1}
	for name, test := range map[string]struct {
		policy   reclaimPolicy
		packs    []sizes
		expected []uint64
	}{
		"few dead bytes":                    {steadyPolicy, []sizes{{64, 64}, {64, 46}}, nil},
		"a mostly dead pack":                {steadyPolicy, []sizes{{64, 64}, {64, 64}, {64, 64}, {64, 30}}, []uint64{3}},
		"the emptiest until the shard fits": {steadyPolicy, []sizes{{64, 52}, {64, 40}, {64, 36}}, []uint64{2, 1}},
		"too few small packs":               {steadyPolicy, []sizes{small, small}, nil},
		"small packs join a rewrite":        {steadyPolicy, []sizes{small, {64, 1}}, []uint64{1, 0}},
		"an aggressive round":               {aggressivePolicy, []sizes{{64, 63}, {64, 58}, small}, []uint64{1, 2}},
		"a single small pack":               {aggressivePolicy, []sizes{{64, 64}, small}, nil},
	} {
		selector := victimSelector{policy: test.policy, packSize: maxPackBytes}
		var totals shard.PackTotals
		for index, size := range test.packs {
			usage := &shard.PackUsage{Number: uint64(index), Manifest: pack.Extent{Offset: size.body << 20}, LiveBytes: int64(size.live) << 20, ReferenceCount: 1}
			totals.BodyBytes, totals.LiveBytes = totals.BodyBytes+usage.GetBodyBytes(), totals.LiveBytes+usage.LiveBytes
			selector.considerPack(usage)
		}
		var numbers []uint64
		for _, victim := range selector.listVictims(totals) {
			numbers = append(numbers, victim.Number)
		}
		if !slices.Equal(numbers, test.expected) {
			t.Errorf("%s: the victims are %v, expected %v", name, numbers, test.expected)
		}
	}
}
