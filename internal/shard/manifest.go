package shard

import (
	"context"
	"fmt"

	"github.com/tinylib/msgp/msgp"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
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

// NewManifest returns a manifest without keys.
func NewManifest() Manifest { return Manifest{manifestFormatVersion} }

// Add appends key.
func (m *Manifest) Add(key BodyKey) {
	if len(*m) == 0 {
		*m = NewManifest()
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

// ReadManifest returns the keys in the current manifest of a pack, or none if the pack has been dropped.
func (s *Shard) ReadManifest(ctx context.Context, usage *PackUsage) ([]BodyKey, error) {
	data, err := pack.FetchBody(ctx, s.packReader, nil, func() ([]byte, *pack.Address, error) {
		address, err := s.locateManifest(usage)
		return nil, address, err
	})
	if data == nil {
		return nil, err
	}
	return Manifest(data).listKeys()
}

func (s *Shard) locateManifest(usage *PackUsage) (*pack.Address, error) {
	trimmed, isTrimmed, err := s.table.Load().Get(MakeManifestBodyKey(usage.Number))
	if err != nil {
		return nil, err
	}
	number, extent := usage.Number, usage.Manifest
	if isTrimmed {
		number, extent = trimmed.Body.Packed.Pack, trimmed.Body.Packed
	}
	layout, err := s.GetPackLayout(number)
	if layout == nil {
		return nil, err
	}
	if extent.Key == (pack.Key{}) {
		return nil, fmt.Errorf("pack %d: %w", usage.Number, ErrManifestLost)
	}
	return &pack.Address{Layout: *layout, Extent: extent, Length: extent.Length}, nil
}
