package fragments

import (
	"context"

	"github.com/epochstore/epochstore/internal/shard"
)

// CountUnreadableRetained returns the number of retained copies of replica whose bodies the disks of the cluster cannot supply. It needs no leader.
func (s *Service) CountUnreadableRetained(ctx context.Context, replica *shard.Shard) (int64, error) {
	readablePacks := map[uint64]bool{}
	isPackReadable := func(number uint64) bool {
		if _, isKnown := readablePacks[number]; !isKnown {
			layout, err := replica.GetPackLayout(number)
			readablePacks[number] = err == nil && layout != nil && s.options.Packs.IsReadable(ctx, layout)
		}
		return readablePacks[number]
	}
	var totalCount int64
	for from := []byte(nil); ; {
		copyCount, next, err := replica.CountUnreadableRetained(from, isPackReadable)
		if err != nil {
			return 0, err
		}
		if totalCount, from = totalCount+copyCount, next; next == nil || ctx.Err() != nil {
			return totalCount, ctx.Err()
		}
	}
}
