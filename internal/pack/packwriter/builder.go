package packwriter

import (
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/packtable"
	"github.com/epochstore/epochstore/internal/shard/rowkey"
)

// Builder holds the bytes of a pack under construction. It is not safe for concurrent use.
type Builder struct {
	number    uint64
	data      []byte
	manifest  packtable.Manifest
	bodyCount int64
}

// NewBuilder returns an empty pack for a reserved number. It is built in buffer, which may be nil, until it outgrows that capacity.
func NewBuilder(number uint64, buffer []byte) *Builder {
	return &Builder{number: number, data: buffer[:0]}
}

// GetSize returns the bytes of the bodies that have been added.
func (b *Builder) GetSize() int { return len(b.data) }

// Add encrypts body into the pack and returns its extent, for the row at key. body must not be empty.
// It may already lie at its offset in the buffer of NewBuilder, and is then encrypted in place.
func (b *Builder) Add(key rowkey.Body, body []byte) pack.Extent {
	b.manifest.Add(key)
	b.bodyCount++
	return b.appendExtent(body)
}

func (b *Builder) appendExtent(body []byte) pack.Extent {
	offset, crc := len(b.data), object.ComputeCRC(body)
	b.data = slices.Grow(b.data, len(body))[:offset+len(body)]
	return pack.Extent{Pack: b.number, Offset: uint32(offset), Length: uint32(len(body)), CRC: crc, Key: pack.Encrypt(b.data[offset:], body)}
}

// Finish returns the bytes of the pack, which must not be empty, and its command without the layout. It can be called once.
func (b *Builder) Finish() (data []byte, command *shard.CommitPack) {
	command = &shard.CommitPack{Manifest: b.appendExtent(b.manifest), BodyCount: b.bodyCount}
	data, b.data, b.manifest = b.data, nil, nil
	return data, command
}
