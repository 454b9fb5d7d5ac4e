package replication

import (
	"encoding/binary"
	"fmt"

	"github.com/klauspost/compress/s2"

	"github.com/epochstore/epochstore/internal/shard"
)

// From release.VersionSettledKeys on, the command of methodOffer may be compressed: compressionMarker,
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

// decodeOffers is decodeCommand for a shard.Merge that may be compressed.
func decodeOffers(payload []byte) (_ *shard.Merge, bodies []byte, _ error) {
	if len(payload) < compressionHeaderSize || payload[0] != compressionMarker {
		return decodeCommand[*shard.Merge](payload)
	}
	length, rest := uint64(binary.BigEndian.Uint32(payload[1:])), payload[compressionHeaderSize:]
	if length > uint64(len(rest)) {
		return nil, nil, fmt.Errorf("the compressed command has length %d, expected at most the %d bytes left", length, len(rest))
	}
	if size, _ := s2.DecodedLen(rest[:length]); size > maxCompressedSize { // Decode reports the error.
		return nil, nil, fmt.Errorf("the command decompresses to %d bytes, expected at most %d", size, maxCompressedSize)
	}
	encoded, err := s2.Decode(nil, rest[:length])
	if err != nil {
		return nil, nil, fmt.Errorf("decompress a command of %d bytes: %w", length, err)
	}
	command, _, err := decodeCommand[*shard.Merge](encoded)
	return command, rest[length:], err
}
