package rowcodec

import (
	"github.com/tinylib/msgp/msgp"

	"github.com/epochstore/epochstore/internal/codec"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard/rowkey"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

// Batch adds reusable buffers to a rowstore.Batch, which copies what it is given.
type Batch struct {
	*rowstore.Batch
	key, value []byte
}

// MakePositionKey is rowkey.AppendPosition. The key is valid until the batch makes another.
func (b *Batch) MakePositionKey(prefix byte, position uint64) []byte {
	b.key = rowkey.AppendPosition(b.key[:0], prefix, position)
	return b.key
}

// MakeRecordKey is rowkey.MakeRecord. The key is valid until the batch makes another.
func (b *Batch) MakeRecordKey(key object.Key) []byte {
	b.key = rowkey.AppendObject(b.key[:0], rowkey.PrefixRecord, key)
	return b.key
}

// SetValue writes a row without a body.
func (b *Batch) SetValue(key []byte, value msgp.Marshaler) { b.SetRow(key, value, rowstore.Body{}) }

// SetRow writes a row.
func (b *Batch) SetRow(key []byte, value msgp.Marshaler, body rowstore.Body) {
	b.value = codec.Append(b.value[:0], value)
	b.Set(key, b.value, body)
}
