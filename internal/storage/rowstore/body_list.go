package rowstore

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
)

// Each tree has a body list for every segment: the rows that were given a body there. Packing and
// compaction read the lists, so their cost follows the size of the log and not that of the index.
//
// Invariant: a row whose body is in the log has an entry in that segment's list. The batch that
// sets the row adds the entry, and walkBodyList removes it once the row has lost the body.
//
// The lists are local to the node. Their rows sort after all others and are hidden from iterators.
//
//	bodyListPrefix, segment         -> pageRange
//	bodyListPrefix, segment, index  -> a page of entries: offset, key length, key
const (
	bodyListPrefix = "\xff\xff\xff"
	// bodyListPageBytes weighs the rows saved against rewriting the last page in every batch.
	bodyListPageBytes = 512
)

// excludeBodyLists returns the upper bound of an iteration over the caller's rows.
func excludeBodyLists(upper []byte) []byte {
	if upper == nil {
		return []byte(bodyListPrefix)
	}
	return upper
}

func makeBodyListKey(segment uint32) []byte {
	return binary.BigEndian.AppendUint32(append(make([]byte, 0, len(bodyListPrefix)+8), bodyListPrefix...), segment)
}

func makeBodyPageKey(segment, index uint32) []byte {
	return binary.BigEndian.AppendUint32(makeBodyListKey(segment), index)
}

// addListedSegments adds to segments those that have a body list in source.
func addListedSegments(segments map[uint32]bool, source rowSource) error {
	iterator, err := source.NewIterator([]byte(bodyListPrefix), makeBodyPageKey(math.MaxUint32, 0))
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid; {
		segment := binary.BigEndian.Uint32(iterator.Key()[len(bodyListPrefix):])
		segments[segment] = true
		isValid = iterator.SeekGE(makeBodyPageKey(segment, math.MaxUint32))
	}
	return iterator.Close()
}

// pageRange bounds the indexes of a list's pages. A page within it is absent if it is empty.
type pageRange struct{ head, tail uint32 }

func (r pageRange) isEmpty() bool { return r.head == r.tail }

// decodePageRange decodes the result of a Get of a list's key.
func decodePageRange(row Row, found bool, err error) (pageRange, error) {
	if !found {
		return pageRange{}, err
	}
	return pageRange{head: binary.BigEndian.Uint32(row.Value), tail: binary.BigEndian.Uint32(row.Value[4:])}, nil
}

func (b *Batch) setPageRange(segment uint32, pages pageRange) {
	if pages.isEmpty() {
		b.Delete(makeBodyListKey(segment))
		return
	}
	b.Set(makeBodyListKey(segment), binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, pages.head), pages.tail), Body{})
}

func appendBodyEntry(page, key []byte, offset uint32) []byte {
	return append(binary.AppendUvarint(binary.LittleEndian.AppendUint32(page, offset), uint64(len(key))), key...)
}

// decodeBodyEntries yields the key and the offset of each entry of page.
func decodeBodyEntries(page []byte) iter.Seq2[[]byte, uint32] {
	return func(yield func([]byte, uint32) bool) {
		for len(page) > 0 {
			length, lengthSize := binary.Uvarint(page[4:])
			end := 4 + lengthSize + int(length)
			if !yield(page[4+lengthSize:end:end], binary.LittleEndian.Uint32(page)) {
				return
			}
			page = page[end:]
		}
	}
}

// bodyListWriter is the state with which a batch adds entries. Its buffers outlive the batch.
type bodyListWriter struct {
	// The last page of one list, which the batch has yet to save. segment is zero if there is none.
	segment, index uint32
	page           []byte

	// The last row with a body in the log that the batch has read. Setting it again needs no new entry.
	readKey  []byte
	readBody Body
}

func (w *bodyListWriter) observeRead(key []byte, body Body) {
	if body.IsInLog() {
		w.readKey, w.readBody = append(w.readKey[:0], key...), body
	}
}

// listBody adds an entry for the row at key, if body is in the log.
func (b *Batch) listBody(key []byte, body Body) {
	w := &b.lists
	if !body.IsInLog() || (body == w.readBody && bytes.Equal(key, w.readKey)) {
		return
	}
	if w.segment != body.Location.Segment || len(w.page) >= bodyListPageBytes {
		b.saveBodyPage()
		b.recordError(b.openBodyPage(body.Location.Segment))
	}
	w.page = appendBodyEntry(w.page, key, body.Location.Offset)
}

// openBodyPage loads the last page of a list, or adds a page if that one is full.
func (b *Batch) openBodyPage(segment uint32) error {
	w := &b.lists
	// These reads leave the Value of the caller's last Get intact.
	pages, err := decodePageRange(decodeResult(b.rows.Get(makeBodyListKey(segment), &w.page)))
	var last Row
	if !pages.isEmpty() {
		last, _, err = decodeResult(b.rows.Get(makeBodyPageKey(segment, pages.tail-1), &w.page))
	}
	if pages.isEmpty() || len(last.Value) >= bodyListPageBytes {
		pages.tail, last.Value = pages.tail+1, nil
		b.setPageRange(segment, pages)
	}
	w.segment, w.index, w.page = segment, pages.tail-1, append(w.page[:0], last.Value...)
	return err
}

func (b *Batch) saveBodyPage() {
	if w := &b.lists; w.segment != 0 {
		b.Set(makeBodyPageKey(w.segment, w.index), w.page, Body{})
		w.segment = 0
	}
}
