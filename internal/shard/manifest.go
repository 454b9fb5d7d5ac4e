package shard

import (
	"context"
	"fmt"

	"github.com/tinylib/msgp/msgp"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/pack"
)

//msgp:ignore Manifest BodyKey

const manifestFormatVersion = 1

// BodyKey is the key of a row that has a body.
type BodyKey []byte

// MakeObjectBodyKey returns the key of the row that holds the inline body of an object.
func MakeObjectBodyKey(key object.Key) BodyKey { return makeRecordKey(key) }

// MakeChunkBodyKey returns the key of the row that holds a chunk.
func MakeChunkBodyKey(blob object.BlobID, index uint32) BodyKey { return makeChunkKey(blob, index) }

// Manifest lists the rows for which a pack's bodies were written. It is stored in the pack,
// encrypted like a body, and lets a rewrite find the live bodies without scanning the index.
// Its encoding is a version byte and the keys as MessagePack binary values.
type Manifest []byte

// Add appends key.
func (m *Manifest) Add(key BodyKey) {
	if len(*m) == 0 {
		*m = append(*m, manifestFormatVersion)
	}
	*m = msgp.AppendBytes(*m, key)
}

// listKeys returns keys that alias m.
func (m Manifest) listKeys() (keys []BodyKey, err error) {
	if len(m) == 0 || m[0] != manifestFormatVersion {
		return nil, fmt.Errorf("manifest of %d bytes is not of format version %d", len(m), manifestFormatVersion)
	}
	for remaining := []byte(m[1:]); len(remaining) > 0; {
		var key []byte
		if key, remaining, err = msgp.ReadBytesZC(remaining); err != nil {
			return nil, fmt.Errorf("decode key %d of a manifest: %w", len(keys), err)
		}
		keys = append(keys, key)
	}
	return keys, nil
}

// ReadManifest returns the keys in the manifest of a pack, or none if the pack has been dropped.
func (s *Shard) ReadManifest(ctx context.Context, usage *PackUsage) ([]BodyKey, error) {
	data, err := pack.FetchBody(ctx, s.packReader, nil, func() ([]byte, *pack.Address, error) {
		layout, err := s.GetPackLayout(usage.Number)
		if layout == nil {
			return nil, nil, err
		}
		return nil, &pack.Address{Layout: *layout, Extent: usage.Manifest, Length: usage.Manifest.Length}, nil
	})
	if data == nil {
		return nil, err
	}
	return Manifest(data).listKeys()
}
