package fragments

import (
	"context"

	"github.com/epochstore/epochstore/internal/shard"
)

// CountUnreadableRetained returns the number of retained copies of replica whose bodies the disks of the cluster cannot supply. It needs no leader.
func (s *Service) CountUnreadableRetained(ctx context.Context, replica *shard.Shard) (int64, error) {
	return s.countUnreadable(ctx, replica, replica.CountUnreadableRetained)
}

// CountUnreadableHeld is CountUnreadableRetained for held copies. It omits a pack with a fragment on a node that is down, because a restore keeps those copies.
func (s *Service) CountUnreadableHeld(ctx context.Context, replica *shard.Shard) (int64, error) {
	return s.countUnreadable(ctx, replica, func(from []byte, isPackReadable func(uint64) bool) (int64, []byte, error) {
		copies, next, err := replica.FindUnreadableHeld(from, func(number uint64) bool {
			if isPackReadable(number) {
				return true
			}
			layout, err := replica.GetPackLayout(number)
			return err == nil && layout != nil && s.options.Packs.GetView().HasUnreachableFragment(layout)
		})
		return int64(len(copies)), next, err
	})
}

// copyCounter has the signature of shard.Shard.CountUnreadableRetained.
type copyCounter func(from []byte, isPackReadable func(number uint64) bool) (copyCount int64, next []byte, err error)

func (s *Service) countUnreadable(ctx context.Context, replica *shard.Shard, countCopies copyCounter) (int64, error) {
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
		copyCount, next, err := countCopies(from, isPackReadable)
		if err != nil {
			return 0, err
		}
		if totalCount, from = totalCount+copyCount, next; next == nil || ctx.Err() != nil {
			return totalCount, ctx.Err()
		}
	}
}
