package packwriter

import (
	"context"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/shard"
)

// Pack is a pack under construction. It is not safe for concurrent use.
type Pack struct {
	options   *Options
	number    uint64
	data      []byte
	manifest  shard.Manifest
	bodyCount int64
}

// GetSize returns the bytes of the bodies that have been added.
func (p *Pack) GetSize() int { return len(p.data) }

// Add encrypts body into the pack and returns its extent, for the row at key. body must not be empty.
// It may already lie at its offset in the buffer of Writer.Open, and is then encrypted in place.
func (p *Pack) Add(key shard.BodyKey, body []byte) pack.Extent {
	p.manifest.Add(key)
	p.bodyCount++
	return p.appendExtent(body)
}

func (p *Pack) appendExtent(body []byte) pack.Extent {
	offset, crc := len(p.data), object.ComputeCRC(body)
	p.data = slices.Grow(p.data, len(body))[:offset+len(body)]
	return pack.Extent{Pack: p.number, Offset: uint32(offset), Length: uint32(len(body)), CRC: crc, Key: pack.Encrypt(p.data[offset:], body)}
}

// Write makes the pack, which must not be empty, durable, and returns the command that commits it.
// The buffer of Writer.Open is then free. A pack can be written only once, even if that fails.
func (p *Pack) Write(ctx context.Context, strength pack.Strength) (*shard.CommitPack, error) {
	manifest := p.appendExtent(p.manifest)
	layout, err := p.options.Store.Write(ctx, shard.MakePackID(p.options.Shard, p.number), p.data, strength)
	if p.data, p.manifest = nil, nil; err != nil {
		return nil, fmt.Errorf("write pack %d of shard %d: %w", p.number, p.options.Shard, err)
	}
	return &shard.CommitPack{Layout: layout, Manifest: manifest, BodyCount: p.bodyCount}, nil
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
