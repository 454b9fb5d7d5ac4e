package writeback

import "encoding/binary"

// A Pebble key is catalogKey, or a keyPrefix followed by a suffix. catalogKey sorts last.
var catalogKey = []byte{'v'}

const treeNamespace = 't'

// generation identifies the rows of one tree in Pebble. It is never reused, so a
// tree is renamed without touching them.
type generation uint32

// keyKind is the last byte of a keyPrefix.
type keyKind byte

const (
	kindRow         keyKind = iota // The suffix is the caller's key.
	kindFilterPage                 // The suffix is a number.
	kindFilterDelta                // The suffix is a number.
	kindLimit                      // Above every kind.
)

const keyPrefixSize = 6

// appendKey appends the Pebble key with the given suffix to buffer.
func (g generation) appendKey(buffer []byte, kind keyKind, suffix []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(append(buffer, treeNamespace), uint32(g))
	return append(append(buffer, byte(kind)), suffix...)
}

// mixHash turns the hash of a caller's key into a hash of its Pebble key.
func (g generation) mixHash(hash uint64) uint64 { return hash + uint64(g)*0x9e3779b97f4a7c15 }

func (g generation) makeKey(kind keyKind, suffix []byte) []byte {
	return g.appendKey(make([]byte, 0, keyPrefixSize+len(suffix)), kind, suffix)
}

func (g generation) makeNumberedKey(kind keyKind, number int) []byte {
	return binary.BigEndian.AppendUint32(g.makeKey(kind, nil), uint32(number))
}
