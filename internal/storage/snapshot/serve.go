package snapshot

import (
	"fmt"

	"github.com/klauspost/compress/s2"

	"github.com/epochstore/epochstore/internal/base/codec"
)

const pageBytes, copyChunkBytes = 512 << 10, 32 << 10

// Source is a point-in-time view of a table.
type Source interface {
	// ScanRows passes the rows from startKey on to visit until it returns false. Each is valid during the call.
	ScanRows(startKey []byte, visit func(Row) bool) error
	EstimateRowCount() int64
	// ReadBody returns the verified body of the row at key, or none if it is lost.
	ReadBody(key []byte) ([]byte, error)
}

// Serve answers one request of Pull.
func Serve(source Source, encodedRequest []byte) (encodedReply []byte, err error) {
	var input request
	if _, err := input.UnmarshalMsg(encodedRequest); err != nil {
		return nil, fmt.Errorf("decode snapshot request: %w", err)
	}
	output := reply{Bodies: make([][]byte, len(input.BodyKeys))}
	for index, key := range input.BodyKeys {
		if output.Bodies[index], err = source.ReadBody(key); err != nil {
			return nil, fmt.Errorf("export the body of row %q: %w", key, err)
		}
	}
	if byteCount := 0; len(input.BodyKeys) == 0 {
		output.RowCount = source.EstimateRowCount()
		var copies []byte // One allocation serves many rows.
		err = source.ScanRows(input.StartKey, func(row Row) bool {
			if output.HasMore = byteCount >= pageBytes; !output.HasMore {
				if size := len(row.Key) + len(row.Value); size > cap(copies)-len(copies) {
					copies = make([]byte, 0, max(size, copyChunkBytes))
				}
				copies = append(append(copies[len(copies):], row.Key...), row.Value...)
				row.Key, row.Value = copies[:len(row.Key)], copies[len(row.Key):]
				output.Rows, byteCount = append(output.Rows, row), byteCount+row.Msgsize()
			}
			return !output.HasMore
		})
	}
	encodedReply = codec.Encode(&output)
	if input.AcceptsCompression { // It halves a page, and the network limits the rebuild of a node.
		encodedReply = codec.Encode(&reply{Compressed: s2.Encode(nil, encodedReply)})
	}
	return encodedReply, err
}
