package writeback

import (
	"encoding/binary"
	"math/bits"
)

// Pebble's Bloom filter is an array of lines, followed by the number of probes (1 byte) and of lines (4).
// All bits of a key are in one line. Pebble's own reader hashes the key again for every sstable.
const (
	filterLineSize    = 64
	filterTrailerSize = 5
)

// sstableFilter is the Bloom filter of one sstable. The zero value passes every key.
type sstableFilter struct {
	lines                 []byte
	lineCount, probeCount uint32
}

// parseSSTableFilter returns the zero value if block has another layout.
func parseSSTableFilter(block []byte) sstableFilter {
	size := len(block) - filterTrailerSize
	if size <= 0 || size != filterLineSize*int(binary.LittleEndian.Uint32(block[size+1:])) {
		return sstableFilter{}
	}
	return sstableFilter{lines: block[:size], lineCount: uint32(size / filterLineSize), probeCount: uint32(block[size])}
}

// filterHash is the hash of a Pebble key that the format of the filter prescribes.
type filterHash uint32

func makeFilterHash(key []byte) filterHash {
	const seed, multiplier = 0xbc9f1d34, 0xc6a4a793
	state, wordsEnd := seed^uint32(len(key))*multiplier, len(key)&^3
	for offset := 0; offset < wordsEnd; offset += 4 {
		state = (state + binary.LittleEndian.Uint32(key[offset:])) * multiplier
		state ^= state >> 16
	}
	if wordsEnd == len(key) {
		return filterHash(state)
	}
	for index, value := range key[wordsEnd:] {
		state += uint32(int8(value)) << (8 * index) // The format extends the sign.
	}
	state *= multiplier
	return filterHash(state ^ state>>24)
}

func (f *sstableFilter) getLine(hash filterHash) *[filterLineSize]byte {
	return (*[filterLineSize]byte)(f.lines[uint32(hash)%f.lineCount*filterLineSize:])
}

func (f *sstableFilter) mayContain(hash filterHash) bool {
	if f.lineCount == 0 {
		return true
	}
	line, bit, stride := f.getLine(hash), uint32(hash), bits.RotateLeft32(uint32(hash), 15)
	for remaining := f.probeCount; remaining > 0; {
		isSet := byte(1)
		for range min(remaining, 4) { // A branch for each probe would often be mispredicted.
			isSet &= line[bit/8%filterLineSize] >> (bit % 8)
			bit, remaining = bit+stride, remaining-1
		}
		if isSet == 0 {
			return false
		}
	}
	return true
}
