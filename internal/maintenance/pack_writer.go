package maintenance

import (
	"context"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/pack/packwriter"
	"github.com/epochstore/epochstore/internal/shard"
)

// NewPackWriter returns a writer of the shard's packs for this term. Its commands run in the scheduler
// class of their context. incarnation is that of the shard in the node's configuration, which may lag.
func (l *Leader) NewPackWriter(store packwriter.Store, incarnation uint32) *packwriter.Writer {
	incarnation = max(incarnation, l.Group.GetStatus().GetIncarnation())
	reserve := func(ctx context.Context, count uint8) (shard.PackResult, error) {
		return l.CommitPackCommand(ctx, &shard.ReservePacks{Incarnation: incarnation, Count: count})
	}
	return packwriter.New(packwriter.Options{Shard: l.ID, Store: store, Commit: l.CommitPackCommand, Reserve: reserve})
}

// CommitPackCommand commits a command of the pack table. The result is zero for a command that has none.
func (l *Leader) CommitPackCommand(ctx context.Context, command shard.Command) (shard.PackResult, error) {
	result, err := l.Propose(ctx, shard.EncodeCommand(command))
	packResult, _ := result.(shard.PackResult)
	return packResult, err
}

// CommitRelocations points rows at their copies in one open pack.
func (l *Leader) CommitRelocations(ctx context.Context, relocations []shard.Relocation) error {
	for step := range slices.Chunk(relocations, shard.MaxRelocationsPerCommand) {
		number := step[0].To.Pack
		result, err := l.CommitPackCommand(ctx, &shard.RelocateBodies{Pack: number, Relocations: step})
		if err != nil {
			return err
		}
		if result.IsRefused {
			return fmt.Errorf("relocate bodies: pack %d is closed or not at full strength", number)
		}
	}
	return nil
}
