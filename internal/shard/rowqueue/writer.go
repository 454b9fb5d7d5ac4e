package rowqueue

import (
	"github.com/tinylib/msgp/msgp"

	"github.com/epochstore/epochstore/internal/codec"
	"github.com/epochstore/epochstore/internal/shard/rowcodec"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

// Writer changes one queue. It buffers a page until Flush.
type Writer struct {
	batch       *rowcodec.Batch
	prefix      byte
	start       uint64 // Of the buffered page; zero if there is none.
	page, value []byte
}

// NewWriter returns a Writer of the queue whose row keys start with prefix.
func NewWriter(batch *rowcodec.Batch, prefix byte) Writer {
	return Writer{batch: batch, prefix: prefix}
}

// Flush writes the buffered page, if any, to the batch.
func (w *Writer) Flush() {
	if w.start != 0 {
		w.batch.Set(w.batch.MakePositionKey(w.prefix, w.start), w.page, rowstore.Body{})
		w.start = 0
	}
}

// Append adds entry at the tail of live.
func (w *Writer) Append(live *Range, entry msgp.Marshaler) error {
	if start := GetPageStart(live.Tail); start != w.start {
		w.Flush()
		w.start, w.page = start, w.page[:0]
		if start < live.Tail {
			stored, err := loadPage(w.batch, w.batch.MakePositionKey(w.prefix, start))
			if err != nil {
				return err
			}
			w.page = append(w.page, stored...)
		}
	}
	w.value = codec.Append(w.value[:0], entry)
	w.page = AppendEntry(w.page, w.value)
	live.Tail++
	return nil
}

// Replace writes replacement over the entries that isSelected accepts in the page of position.
func (w *Writer) Replace(position uint64, replacement msgp.Marshaler, isSelected func(position uint64) bool) error {
	w.Flush()
	position = GetPageStart(position)
	stored, err := loadPage(w.batch, w.batch.MakePositionKey(w.prefix, position))
	if err != nil {
		return err
	}
	w.start, w.page, w.value = position, w.page[:0], codec.Append(w.value[:0], replacement)
	for value, rest := CutEntry(stored); value != nil; value, rest = CutEntry(rest) {
		if isSelected(position) {
			value = w.value
		}
		w.page = AppendEntry(w.page, value)
		position++
	}
	return nil
}

// ClearConsumed replaces the consumed entries in the first page of live by blank, unless isNeeded accepts their position.
func (w *Writer) ClearConsumed(live Range, blank msgp.Marshaler, isNeeded func(position uint64) bool) error {
	if GetPageStart(live.Head) == live.Head {
		return nil
	}
	defer w.Flush()
	return w.Replace(live.Head, blank, func(position uint64) bool { return position < live.Head && !isNeeded(position) })
}

// Consume removes the entries of live below head. Flush must precede it.
func (w *Writer) Consume(live *Range, head uint64) {
	for start := GetPageStart(live.Head); start+PageLength <= head; start += PageLength {
		w.batch.Delete(w.batch.MakePositionKey(w.prefix, start))
	}
	live.Head = head
}
