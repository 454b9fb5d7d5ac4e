package shard

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:vartuple queue
//msgp:ignore queuePage

// queue is a sequence of entries at consecutive positions, starting from 1. They
// are stored in pages of queuePageLength, each entry after its length as a
// uvarint. A page is deleted once all of its entries are consumed.
type queue struct {
	Head uint64 // The first live position.
	Tail uint64 // The next position to assign.
}

// queuePageLength weighs the rows saved against rewriting the last page in every batch.
const queuePageLength = 16

var errQueueEntryMissing = errors.New("the entry is consumed or was never added")

func (q *queue) isEmpty() bool { return q.Head == q.Tail }

// getPageStart returns the position of the first entry in the page of position. It is the page's key.
func getPageStart(position uint64) uint64 { return position - (position-1)%queuePageLength }

// queuePage is a page that a transaction is writing.
type queuePage struct {
	prefix byte
	start  uint64 // Zero if no page is open.
	data   []byte
}

func (tx *transaction) appendToPage(page *queuePage, entry msgp.Marshaler) {
	tx.buffers.value = codec.Append(tx.buffers.value[:0], entry)
	page.data = append(binary.AppendUvarint(page.data, uint64(len(tx.buffers.value))), tx.buffers.value...)
}

// savePage writes page to the batch, if it is open, and closes it.
func (tx *transaction) savePage(page *queuePage) {
	if page.start != 0 {
		tx.batch.Set(tx.makePositionKey(page.prefix, page.start), page.data, rowstore.Body{})
		page.start = 0
	}
}

// enqueueEntry adds entry to q, whose last page is page.
func (tx *transaction) enqueueEntry(q *queue, page *queuePage, entry msgp.Marshaler) error {
	if start := getPageStart(q.Tail); start != page.start {
		tx.savePage(page)
		page.start, page.data = start, page.data[:0]
		if start < q.Tail {
			data, err := loadPage(tx.batch, tx.makePositionKey(page.prefix, start))
			if err != nil {
				return err
			}
			page.data = append(page.data, data...)
		}
	}
	tx.appendToPage(page, entry)
	q.Tail++
	return nil
}

// advanceQueue consumes the entries of q below head. The last page must not be open.
func (tx *transaction) advanceQueue(q *queue, prefix byte, head uint64) {
	for start := getPageStart(q.Head); start+queuePageLength <= head; start += queuePageLength {
		tx.batch.Delete(tx.makePositionKey(prefix, start))
	}
	q.Head = head
}

func loadPage(reader rowReader, key []byte) ([]byte, error) {
	row, found, err := reader.Get(key)
	if err == nil && !found {
		err = fmt.Errorf("queue %c at position %d: %w", key[0], decodePositionKey(key), errQueueEntryMissing)
	}
	return row.Value, err
}

// cutPageEntry splits page after its first entry. Both results are nil if it has none.
func cutPageEntry(page []byte) (value, rest []byte) {
	length, lengthSize := binary.Uvarint(page)
	if lengthSize <= 0 || length > uint64(len(page)-lengthSize) {
		return nil, nil
	}
	return page[lengthSize:][:length], page[lengthSize:][length:]
}

// readQueue returns the entries in [from, to). In a transaction, the last page must not be open.
func readQueue[T any, P interface {
	*T
	msgp.Unmarshaler
}](reader rowReader, prefix byte, from, to uint64) ([]T, error) {
	entries := make([]T, to-from)
	if err := readQueueInto[T, P](reader, prefix, from, entries); err != nil {
		return nil, err
	}
	return entries, nil
}

// readQueueInto is readQueue into entries, which must be zero.
func readQueueInto[T any, P interface {
	*T
	msgp.Unmarshaler
}](reader rowReader, prefix byte, from uint64, entries []T) error {
	to := from + uint64(len(entries))
	var key, page []byte
	for position := getPageStart(from); position < to && from < to; position++ {
		if position == getPageStart(position) {
			key = appendPositionKey(slices.Grow(key[:0], 1+8), prefix, position)
			var err error
			if page, err = loadPage(reader, key); err != nil {
				return err
			}
		}
		var value []byte
		if value, page = cutPageEntry(page); value == nil {
			return fmt.Errorf("queue %c at position %d: %w", prefix, position, errQueueEntryMissing)
		}
		if position >= from {
			if err := decodeValue(key, rowstore.Row{Value: value}, P(&entries[position-from])); err != nil {
				return err
			}
		}
	}
	return nil
}

// prefetchQueue loads the pages of the entries in [from, to) into memory. Consecutive pages share the blocks of the index.
func prefetchQueue(table *rowstore.Table, prefix byte, from, to uint64) error {
	var pageKeys [][]byte
	for start := getPageStart(from); start < to; start += queuePageLength {
		pageKeys = append(pageKeys, appendPositionKey(make([]byte, 0, 1+8), prefix, start))
	}
	return table.Prefetch(pageKeys)
}
