package fragments

import (
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/topology"
)

// PackCounts counts the packs that need attention.
type PackCounts struct {
	// DegradedPacks have a fragment that is missing, damaged, or on a disk that cannot be reached.
	DegradedPacks int64 `json:"degraded_packs"`
	DegradedBytes int64 `json:"degraded_bytes"` // Their size without parity.
	// CriticalPacks are the degraded packs that cannot lose another fragment.
	CriticalPacks int64 `json:"critical_packs"`
	// UnreadablePacks are the degraded packs that have too few intact fragments to be decoded.
	UnreadablePacks int64 `json:"unreadable_packs"`
	// EvacuatingPacks are at full strength, but have a fragment on a retiring disk or a leaving node.
	EvacuatingPacks int64 `json:"evacuating_packs"`
}

// Add adds the counts of other to c.
func (c *PackCounts) Add(other PackCounts) {
	c.DegradedPacks += other.DegradedPacks
	c.DegradedBytes += other.DegradedBytes
	c.CriticalPacks += other.CriticalPacks
	c.UnreadablePacks += other.UnreadablePacks
	c.EvacuatingPacks += other.EvacuatingPacks
}

func (c *PackCounts) addPack(layout *pack.Layout, spareCount int) {
	switch {
	case spareCount == layout.GetParityCount():
		c.EvacuatingPacks++
		return
	case spareCount == 0:
		c.CriticalPacks++
	case spareCount < 0:
		c.UnreadablePacks++
	}
	c.DegradedPacks++
	c.DegradedBytes += layout.Size
}

// GetPackCounts returns the result of the last scan of a shard that the node leads. Before the first
// scan of its term, and while the shard is being restored, isScanned is false and the counts are zero.
func (s *Service) GetPackCounts(id topology.ShardID) (counts PackCounts, isScanned bool) {
	if w := s.runner.GetWorker(id); w != nil && w.counts.Load() != nil {
		return *w.counts.Load(), true
	}
	return PackCounts{}, false
}
