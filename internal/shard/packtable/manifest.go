package packtable

import (
	"context"
	"errors"
	"fmt"

	"github.com/tinylib/msgp/msgp"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/shard/rowkey"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

// ErrManifestLost reports that a pack's trimmed manifest was in a pack that became unreadable.
var ErrManifestLost = errors.New("the manifest is lost")

const manifestFormatVersion = 1

// Manifest lists the rows for which a pack's bodies were written. It is stored in the pack,
// encrypted like a body, and lets a rewrite find the live bodies without scanning the index.
// Its encoding is a version byte and the keys as MessagePack binary values.
type Manifest []byte

// NewManifest returns a manifest without keys.
func NewManifest() Manifest { return Manifest{manifestFormatVersion} }

// Add appends key.
func (m *Manifest) Add(key rowkey.Body) {
	if len(*m) == 0 {
		*m = NewManifest()
	}
	*m = msgp.AppendBytes(*m, key)
}

// listKeys returns keys that alias m.
func (m Manifest) listKeys() (keys []rowkey.Body, err error) {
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
func (t Table) ReadManifest(ctx context.Context, reader pack.Reader, usage *Usage) ([]rowkey.Body, error) {
	data, err := pack.FetchBody(ctx, reader, nil, func() ([]byte, *pack.Address, error) {
		address, err := t.locateManifest(usage)
		return nil, address, err
	})
	if data == nil {
		return nil, err
	}
	return Manifest(data).listKeys()
}

func (t Table) locateManifest(usage *Usage) (*pack.Address, error) {
	trimmed, isTrimmed, err := t.rows.Get(rowkey.MakeManifest(usage.Number))
	if err != nil {
		return nil, err
	}
	number, extent := usage.Number, usage.Manifest
	if isTrimmed {
		number, extent = trimmed.Body.Packed.Pack, trimmed.Body.Packed
	}
	layout, err := t.GetLayout(number)
	if layout == nil {
		return nil, err
	}
	if extent.Key == (pack.Key{}) {
		return nil, fmt.Errorf("pack %d: %w", usage.Number, ErrManifestLost)
	}
	return &pack.Address{Layout: *layout, Extent: extent, Length: extent.Length}, nil
}

// UpdateManifest sets the ListedCount of a pack, unless that is dropped. With isReplaced, it also erases the key of the
// manifest, which keeps the names of deleted objects. trimmed, a body in another pack, then replaces it unless it is empty.
func (tx *Transaction) UpdateManifest(number uint64, listedCount int64, isReplaced bool, trimmed rowstore.Body) error {
	usage, err := tx.openUsage(number)
	if usage == nil {
		return err
	}
	if usage.ListedCount = listedCount; !isReplaced {
		return nil
	}
	usage.Manifest.Key = pack.Key{}
	rowKey := rowkey.MakeManifest(usage.Number)
	if err := tx.DeleteRow(rowKey); err != nil || trimmed.IsEmpty() {
		return err
	}
	tx.batch.Set(rowKey, nil, trimmed)
	return tx.ReferenceBody(trimmed)
}
