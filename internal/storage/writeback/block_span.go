package writeback

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// maxSpanLength bounds the adjacent blocks that one system call reads.
const maxSpanLength = 64 << 10

// blockSpan is one or more adjacent blocks of an sstable.
type blockSpan struct {
	table          *sstableReader
	offset, length uint64
}

func (l blockLocation) getSpan() blockSpan {
	return blockSpan{table: l.table, offset: l.handle.Offset, length: l.handle.Length + block.TrailerLen}
}

// findFirstSpan returns the span of the first lookups of located, and their number.
func findFirstSpan(located []keyLookup) (span blockSpan, count int) {
	span = located[0].block.getSpan()
	for count = 1; count < len(located); count++ {
		if located[count].block == located[count-1].block {
			continue
		}
		next := located[count].block.getSpan()
		if next.table != span.table || next.offset != span.offset+span.length || span.length+next.length > maxSpanLength {
			break
		}
		span.length += next.length
	}
	return span, count
}

// startRead starts to load the span into the page cache. It ignores errors, which the later read reports.
func (s blockSpan) startRead() { _ = s.table.file.Prefetch(int64(s.offset), int64(s.length)) }

// spanReader gives Pebble the blocks of a span, which it reads together with the first.
type spanReader struct {
	objstorage.NoopReadHandle
	span blockSpan
	data []byte // Empty until it is read.
}

func (r *spanReader) selectSpan(span blockSpan) { r.span, r.data = span, r.data[:0] }

// ReadAt implements objstorage.ReadHandle for a block of the span.
func (r *spanReader) ReadAt(ctx context.Context, destination []byte, offset int64) error {
	file := r.span.table.reader.BlockReader().Readable()
	if uint64(len(destination)) == r.span.length {
		return file.ReadAt(ctx, destination, offset)
	}
	if len(r.data) == 0 {
		data := slices.Grow(r.data, maxSpanLength)[:r.span.length]
		if err := file.ReadAt(ctx, data, int64(r.span.offset)); err != nil {
			return err
		}
		r.data = data
	}
	copy(destination, r.data[uint64(offset)-r.span.offset:])
	return nil
}
