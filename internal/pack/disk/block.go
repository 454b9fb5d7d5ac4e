package disk

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/epochstore/epochstore/internal/pack"
)

// A fragment file is a sequence of blocks, each of which is data and its little-endian CRC-32C.
// All but the last fill a page. The last is always shorter, if necessary empty, so a truncation
// at any length is detected.
const (
	blockSize     = 4096
	checksumSize  = 4
	blockDataSize = blockSize - checksumSize

	// PieceSize is the unit in which fragments are written and transferred. It is a whole
	// number of blocks, and leaves room for a header within 64 KiB.
	PieceSize = 16 * blockDataSize
	// DamageUnit is the aligned range of a fragment that one wrong byte makes unreadable.
	DamageUnit = blockDataSize
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// checksumSeed ties a block to its fragment, so that a misdirected write is detected too.
type checksumSeed uint32

func newChecksumSeed(id pack.FragmentID) checksumSeed {
	return checksumSeed(crc32.Checksum([]byte(id.String()), castagnoliTable))
}

func (s checksumSeed) computeChecksum(blockIndex int64, data []byte) uint32 {
	return crc32.Update(uint32(s)+uint32(blockIndex), castagnoliTable, data)
}

// blockEncoder encodes the blocks of one fragment.
type blockEncoder struct {
	seed           checksumSeed
	damagedOffsets []int64 // Of the blocks that get a wrong checksum, ascending.
}

func (e blockEncoder) appendBlock(buffer []byte, blockIndex int64, data []byte) []byte {
	checksum := e.seed.computeChecksum(blockIndex, data)
	if _, isDamaged := slices.BinarySearch(e.damagedOffsets, blockIndex*blockDataSize); isDamaged {
		checksum = ^checksum
	}
	return binary.LittleEndian.AppendUint32(append(buffer, data...), checksum)
}

// appendBlocks appends the blocks of piece, the first of which has blockIndex.
func (e blockEncoder) appendBlocks(buffer []byte, blockIndex int64, piece []byte) []byte {
	for data := range slices.Chunk(piece, blockDataSize) {
		buffer = e.appendBlock(buffer, blockIndex, data)
		blockIndex++
	}
	return buffer
}

func (s checksumSeed) decodeBlock(blockIndex int64, block []byte) (data []byte, isIntact bool) {
	if len(block) < checksumSize {
		return nil, false
	}
	data = block[:len(block)-checksumSize]
	return data, binary.LittleEndian.Uint32(block[len(data):]) == s.computeChecksum(blockIndex, data)
}
