package packwriter

import (
	"context"
	"fmt"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/shard"
)

// Pack is a pack under construction. It is not safe for concurrent use.
type Pack struct {
	Builder
	options *Options
}

// Write makes the pack, which must not be empty, durable, and returns the command that commits it.
// The buffer of Writer.Open is then free. A pack can be written only once, even if that fails.
func (p *Pack) Write(ctx context.Context, strength pack.Strength) (*shard.CommitPack, error) {
	data, command := p.Finish()
	layout, err := p.options.Store.Write(ctx, shard.MakePackID(p.options.Shard, p.number), data, strength)
	if err != nil {
		return nil, fmt.Errorf("write pack %d of shard %d: %w", p.number, p.options.Shard, err)
	}
	command.Layout = layout
	return command, nil
}

// Commit writes the pack and opens it in the shard's table, so that rows can refer to its extents.
func (p *Pack) Commit(ctx context.Context, strength pack.Strength) error {
	command, err := p.Write(ctx, strength)
	if err != nil {
		return err
	}
	result, err := p.options.Commit(ctx, command)
	if result.IsRefused {
		return fmt.Errorf("commit pack %d of shard %d: %w", p.number, p.options.Shard, ErrReservationExpired)
	}
	return err
}

// Close ends the attaching of rows, or aborts a pack that was not committed.
func (p *Pack) Close(ctx context.Context) error {
	_, err := p.options.Commit(ctx, &shard.ReleasePacks{Numbers: []uint64{p.number}})
	return err
}
