package migrate

import (
	"encoding/binary"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard/rowcodec"
	"github.com/epochstore/epochstore/internal/shard/rowkey"
)

//msgp:vartuple SupersededKey

// The first storage format had no drain log. It kept a row for each of the first
// superseded keys of an epoch. Only its commands write such rows.

const maxSupersededKeys = 1000

// SupersededKey is a key whose Registers, written in Epoch, lost to later writes.
type SupersededKey struct {
	Epoch     object.Epoch
	Key       object.Key
	Registers object.Registers
}

func makeSupersededRowKey(epoch object.Epoch, index int64) []byte {
	return binary.BigEndian.AppendUint64(rowkey.AppendPosition(nil, rowkey.PrefixSuperseded, uint64(epoch)), uint64(index))
}

// StoreSupersededKeys stores those of keys that are of epoch, which has had keyCount superseded keys before.
func StoreSupersededKeys(batch *rowcodec.Batch, epoch object.Epoch, keyCount int64, keys []SupersededKey) {
	for index := range min(len(keys), maxSupersededKeys) {
		if key := &keys[index]; key.Epoch == epoch && keyCount < maxSupersededKeys {
			batch.SetValue(makeSupersededRowKey(epoch, keyCount), key)
			keyCount++
		}
	}
}

// DeleteSupersededKeys deletes the rows of epoch, which has had keyCount superseded keys.
func DeleteSupersededKeys(batch *rowcodec.Batch, epoch object.Epoch, keyCount int64) {
	for index := range min(keyCount, maxSupersededKeys) {
		batch.Delete(makeSupersededRowKey(epoch, index))
	}
}

// HasSupersededKeys reports whether epoch has a row.
func HasSupersededKeys(rows rowcodec.Reader, epoch object.Epoch) (bool, error) {
	_, found, err := rows.Get(makeSupersededRowKey(epoch, 0))
	return found, err
}

// ScanSupersededKeys visits the keys of epoch.
func ScanSupersededKeys(rows rowcodec.Reader, epoch object.Epoch, visit func(*SupersededKey)) error {
	return rowcodec.ScanValues(rows, makeSupersededRowKey(epoch, 0), makeSupersededRowKey(epoch, maxSupersededKeys), func(_ []byte, key *SupersededKey) bool {
		if key.Epoch == epoch { // The erasure of a purged key leaves a zero row.
			visit(key)
		}
		return true
	})
}
