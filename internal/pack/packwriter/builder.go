package packwriter

import (
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/shard"
)

// Builder lays out the bytes of one pack. It is not safe for concurrent use.
type Builder struct {
	number    uint64
	data      []byte
	manifest  shard.Manifest
	bodyCount int64
}

// NewBuilder returns an empty pack with a reserved number. It is built in buffer, which may be nil, until it outgrows that capacity.
func NewBuilder(number uint64, buffer []byte) Builder {
	return Builder{number: number, data: buffer[:0]}
}

// GetSize returns the bytes of the bodies that have been added.
func (b *Builder) GetSize() int { return len(b.data) }

// Add encrypts body into the pack and returns its extent, for the row at key. body must not be empty.
// It may already lie at its offset in the pack's buffer, and is then encrypted in place.
func (b *Builder) Add(key shard.BodyKey, body []byte) pack.Extent {
	return b.AddVerified(key, body, object.ComputeCRC(body))
}

// AddVerified is Add for a body that the caller has compared with crc.
func (b *Builder) AddVerified(key shard.BodyKey, body []byte, crc uint32) pack.Extent {
	b.manifest.Add(key)
	b.bodyCount++
	return b.appendExtent(body, crc)
}

func (b *Builder) appendExtent(body []byte, crc uint32) pack.Extent {
	offset := len(b.data)
	b.data = slices.Grow(b.data, len(body))[:offset+len(body)]
	return pack.Extent{Pack: b.number, Offset: uint32(offset), Length: uint32(len(body)), CRC: crc, Key: pack.Encrypt(b.data[offset:], body)}
}

// Finish appends the manifest to a pack that is not empty, and leaves b without its buffer. It returns
// the bytes of the pack, and the command that commits it once the caller has set the Layout.
func (b *Builder) Finish() ([]byte, *shard.CommitPack) {
	command := &shard.CommitPack{Manifest: b.appendExtent(b.manifest, object.ComputeCRC(b.manifest)), BodyCount: b.bodyCount}
	data := b.data
	b.data, b.manifest = nil, nil
	return data, command
}
