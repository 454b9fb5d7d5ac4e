package rowqueue

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"github.com/epochstore/epochstore/internal/shard/rowcodec"
	"github.com/epochstore/epochstore/internal/shard/rowkey"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//go:generate go tool msgp -file queue.go -o codec_gen.go -io=false -tests=false
//msgp:vartuple Range

// Range is the live positions of a queue.
type Range struct {
	Head uint64 // The first live position.
	Tail uint64 // The next position to assign.
}

// PageLength weighs the rows saved against rewriting the last page in every batch.
const PageLength = 16

// ErrEntryMissing reports a position whose page does not hold it.
var ErrEntryMissing = errors.New("the entry is consumed or was never added")

// IsEmpty reports whether the range has no position.
func (r *Range) IsEmpty() bool { return r.Head == r.Tail }

// GetPageStart returns the position of the first entry in the page of position. It is the page's key.
func GetPageStart(position uint64) uint64 { return position - (position-1)%PageLength }

func loadPage(reader rowcodec.Reader, key []byte) ([]byte, error) {
	row, found, err := reader.Get(key)
	if err == nil && !found {
		err = fmt.Errorf("queue %c at position %d: %w", key[0], rowkey.DecodePosition(key), ErrEntryMissing)
	}
	return row.Value, err
}

// AppendEntry appends an encoded entry to page.
func AppendEntry(page, value []byte) []byte {
	return append(binary.AppendUvarint(page, uint64(len(value))), value...)
}

// CutEntry splits page after its first entry. Both results are nil if it has none.
func CutEntry(page []byte) (value, rest []byte) {
	length, lengthSize := binary.Uvarint(page)
	if lengthSize <= 0 || length > uint64(len(page)-lengthSize) {
		return nil, nil
	}
	return page[lengthSize:][:length], page[lengthSize:][length:]
}

// Read returns the entries in [from, to). In a transaction, Writer.Flush must precede it.
func Read[T any, P interface {
	*T
	msgp.Unmarshaler
}](reader rowcodec.Reader, prefix byte, from, to uint64) ([]T, error) {
	entries := make([]T, to-from)
	var key, page []byte
	for position := GetPageStart(from); position < to && from < to; position++ {
		if position == GetPageStart(position) {
			key = rowkey.AppendPosition(slices.Grow(key[:0], 1+8), prefix, position)
			var err error
			if page, err = loadPage(reader, key); err != nil {
				return nil, err
			}
		}
		var value []byte
		if value, page = CutEntry(page); value == nil {
			return nil, fmt.Errorf("queue %c at position %d: %w", prefix, position, ErrEntryMissing)
		}
		if position >= from {
			if err := rowcodec.DecodeValue(key, rowstore.Row{Value: value}, P(&entries[position-from])); err != nil {
				return nil, err
			}
		}
	}
	return entries, nil
}
