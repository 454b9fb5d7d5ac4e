package rowstore

import (
	"encoding/binary"
	"slices"
)

// The first byte of a Pebble key selects its namespace.
const (
	namespaceFormat   = 'f' // The format version.
	namespaceMetadata = 'm' // + caller's key: node-local metadata.
	namespaceRows     = 'r' // + table ID + slot + caller's key: rows.
	namespaceState    = 's' // + name: the store's own state.
	namespaceTables   = 't' // + table ID: the table's active slot.
)

// slot selects one of a table's two key ranges. One is active; the other
// receives an import.
type slot uint8

func (s slot) getOther() slot { return s ^ 1 }

// keyPrefix precedes the keys of all rows in one slot of one table.
type keyPrefix [6]byte

func makePrefix(tableID uint32, slot slot) keyPrefix {
	prefix := keyPrefix{0: namespaceRows, 5: byte(slot)}
	binary.BigEndian.PutUint32(prefix[1:], tableID)
	return prefix
}

func (p keyPrefix) appendKey(destination, key []byte) []byte {
	return append(append(destination, p[:]...), key...)
}

func (p keyPrefix) makeKey(key []byte) []byte {
	return p.appendKey(make([]byte, 0, len(p)+len(key)), key)
}

// makeUpperBound is like makeKey, but a nil key means the end of the slot.
func (p keyPrefix) makeUpperBound(key []byte) []byte {
	if key == nil {
		p[len(p)-1]++
	}
	return p.makeKey(key)
}

// stripPrefix returns the caller's part of a row's Pebble key.
func stripPrefix(fullKey []byte) []byte { return fullKey[len(keyPrefix{}):] }

// getFirstByte returns key[0], or zero for the empty key.
func getFirstByte(key []byte) int {
	if len(key) == 0 {
		return 0
	}
	return int(key[0])
}

// makeTableBounds returns the range that covers both slots of a table.
func makeTableBounds(tableID uint32) (lower, upper []byte) {
	return makePrefix(tableID, 0).makeKey(nil), makePrefix(tableID, 1).makeUpperBound(nil)
}

func makeTableKey(tableID uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{namespaceTables}, tableID)
}

func makeNamedKey(namespace byte, name string) []byte { return append([]byte{namespace}, name...) }

// makeSuccessor returns the smallest key that is greater than key.
func makeSuccessor(key []byte) []byte { return append(slices.Clip(key), 0) }
