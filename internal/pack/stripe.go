package pack

// Span is a range of one data fragment.
type Span struct {
	Index          int
	FragmentOffset int64
	Size           int64
}

// IsAppendable reports whether the pack consists of stripes.
func (l *Layout) IsAppendable() bool { return len(l.StripeCellSizes) > 0 }

// ListSpans returns the consecutive ranges that hold size bytes at offset of the pack.
func (l *Layout) ListSpans(offset, size int64) (spans []Span) {
	cellSizes, fragmentOffset := l.StripeCellSizes, int64(0)
	if !l.IsAppendable() {
		cellSizes = []uint32{uint32(l.CellSize)}
	}
	for _, stripeCellSize := range cellSizes {
		cellSize := int64(stripeCellSize)
		for size > 0 && offset < cellSize*int64(l.DataCount) {
			span := Span{Index: int(offset / cellSize), FragmentOffset: fragmentOffset + offset%cellSize, Size: min(size, cellSize-offset%cellSize)}
			spans, offset, size = append(spans, span), offset+span.Size, size-span.Size
		}
		offset, fragmentOffset = offset-cellSize*int64(l.DataCount), fragmentOffset+cellSize
	}
	return spans
}
