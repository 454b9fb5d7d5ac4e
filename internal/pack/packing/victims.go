package packing

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/shard"
)

const (
	// A pack is small if its live bytes are below 1/smallPackDivisor of a complete pack.
	smallPackDivisor = 16
	// maxVictimCount bounds the work of one round, after which the counters are read again.
	maxVictimCount = 4096
	// maxDeadShareRise is how far a shard's dead share may rise, above its target or above what a drain has left,
	// before rewrites must keep up with users' writes. With 7 + 3, the former is 1.8 bytes of packs per live byte.
	maxDeadShareRise = 0.05
)

// reclaimPolicy says which packs are worth rewriting. Freeing a byte of a pack
// whose dead share is d costs (1 - d) / d bytes of copying.
type reclaimPolicy struct {
	// maxPackDeadShare is the dead share above which a pack is always rewritten.
	maxPackDeadShare float64
	// maxShardDeadShare is the dead share of all packs together above which the emptiest are rewritten.
	maxShardDeadShare float64
	// minMergeCount is the number of small packs at which they are merged.
	minMergeCount int
}

var (
	steadyPolicy = reclaimPolicy{maxPackDeadShare: 0.5, maxShardDeadShare: 0.15, minMergeCount: smallPackDivisor}
	// aggressivePolicy applies to a full cluster and to an operator's request.
	aggressivePolicy = reclaimPolicy{maxPackDeadShare: 0.05, maxShardDeadShare: 0.05, minMergeCount: 2}
)

func getDeadBytes(usage *shard.PackUsage) int64 { return usage.GetBodyBytes() - usage.LiveBytes }

func getDeadShare(usage *shard.PackUsage) float64 {
	return float64(getDeadBytes(usage)) / float64(usage.GetBodyBytes())
}

func getShardDeadShare(totals shard.PackTotals) float64 {
	return float64(totals.BodyBytes-totals.LiveBytes) / float64(max(totals.BodyBytes, 1))
}

// victimSelector chooses the packs of one round from their counters.
type victimSelector struct {
	policy   reclaimPolicy
	packSize int64

	sparse, small []*shard.PackUsage
}

func (s *victimSelector) considerPack(usage *shard.PackUsage) {
	switch {
	case usage.IsOpen:
	case getDeadShare(usage) > s.policy.maxShardDeadShare:
		if s.sparse = append(s.sparse, usage); len(s.sparse) >= 2*maxVictimCount {
			s.keepEmptiest()
		}
	case usage.LiveBytes < s.packSize/smallPackDivisor && usage.ReferenceCount*minBodyCost < s.packSize/smallPackDivisor && len(s.small) < maxVictimCount:
		s.small = append(s.small, usage)
	}
}

func (s *victimSelector) keepEmptiest() {
	slices.SortStableFunc(s.sparse, func(a, b *shard.PackUsage) int { return cmp.Compare(getDeadShare(b), getDeadShare(a)) })
	s.sparse = s.sparse[:min(len(s.sparse), maxVictimCount)]
}

// listVictims returns the packs to rewrite, emptiest first.
func (s *victimSelector) listVictims(totals shard.PackTotals) (victims []*shard.PackUsage) {
	s.keepEmptiest()
	for _, usage := range s.sparse {
		if getShardDeadShare(totals) <= s.policy.maxShardDeadShare && getDeadShare(usage) <= s.policy.maxPackDeadShare {
			break
		}
		victims = append(victims, usage)
		totals.BodyBytes -= getDeadBytes(usage)
	}
	// The last pack of a rewrite may itself be small, so the small ones join it.
	if len(victims) > 0 || len(s.small) >= s.policy.minMergeCount {
		victims = append(victims, s.small...)
	}
	return victims
}
