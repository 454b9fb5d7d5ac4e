package peer

import (
	"encoding/binary"
	"fmt"

	"github.com/klauspost/compress/s2"
)

// From release.VersionKeyUnits on, a payload's command may be compressed: compressionMarker,
// the length of an S2 block in 4 bytes, and the block. Any bodies follow as they are.
const (
	compressionMarker     = 0 // No command has this kind.
	compressionHeaderSize = 1 + 4
	// Only commands within these sizes are compressed.
	minCompressedSize, maxCompressedSize = 1 << 10, 4 << 20
)

// compressCommand removes what the records of a batch have in common: owners, header names and the starts of versions and keys.
func compressCommand(command []byte) []byte {
	if len(command) < minCompressedSize || len(command) > maxCompressedSize {
		return command
	}
	payload := make([]byte, compressionHeaderSize+s2.MaxEncodedLen(len(command)))
	length := len(s2.Encode(payload[compressionHeaderSize:], command))
	payload[0] = compressionMarker
	binary.BigEndian.PutUint32(payload[1:], uint32(length))
	return payload[:compressionHeaderSize+length]
}

func isCompressed(payload []byte) bool {
	return len(payload) >= compressionHeaderSize && payload[0] == compressionMarker
}

// decompressCommand splits a payload that isCompressed accepts.
func decompressCommand(payload []byte) (command, bodies []byte, err error) {
	length, rest := uint64(binary.BigEndian.Uint32(payload[1:])), payload[compressionHeaderSize:]
	if length > uint64(len(rest)) {
		return nil, nil, fmt.Errorf("the compressed command has length %d, expected at most the %d bytes left", length, len(rest))
	}
	if size, _ := s2.DecodedLen(rest[:length]); size > maxCompressedSize { // Decode reports the error.
		return nil, nil, fmt.Errorf("the command decompresses to %d bytes, expected at most %d", size, maxCompressedSize)
	}
	command, err = s2.Decode(nil, rest[:length])
	return command, rest[length:], err
}
