package shard

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

//msgp:vartuple EraseDrainedKeys ErasedKeys

// EraseDrainedKeys blanks keys in the rows that the drain logs keep. DrainLogScan plans it. It has no result.
type EraseDrainedKeys struct {
	Rows []ErasedKeys
}

// ErasedKeys selects the entries of a page of the dirty list, the Keys of a drainLogRow, or a legacySupersededKey.
type ErasedKeys struct {
	RowKey  []byte
	Offsets []uint64
}

// GetClusterVersion implements release.VersionedCommand.
func (*EraseDrainedKeys) GetClusterVersion() release.ClusterVersion { return release.VersionKeyUnits }

func (c *EraseDrainedKeys) validate(int64) error {
	for _, row := range c.Rows {
		if len(row.RowKey) < 1+8 || !slices.Contains([]byte{prefixDirty, prefixDrainLog, prefixSuperseded}, row.RowKey[0]) {
			return fmt.Errorf("row key %q is not part of a drain log", row.RowKey)
		}
	}
	return nil
}

func (c *EraseDrainedKeys) apply(tx *transaction) (any, error) {
	tx.savePage(&tx.buffers.dirtyPage)
	for _, erased := range c.Rows {
		if err := tx.eraseKeys(erased); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

func (tx *transaction) eraseKeys(erased ErasedKeys) error {
	row, found, err := tx.batch.Get(erased.RowKey)
	if err != nil || !found {
		return err
	}
	switch erased.RowKey[0] {
	case prefixDirty:
		tx.eraseDirtyEntries(decodePositionKey(erased.RowKey), bytes.Clone(row.Value), erased.Offsets)
	case prefixDrainLog:
		var logRow drainLogRow
		if err := decodeValue(erased.RowKey, row, &logRow); err != nil {
			return err
		}
		for _, offset := range erased.Offsets {
			if offset < uint64(len(logRow.Keys)) {
				logRow.Keys[offset] = DrainedKey{}
			}
		}
		tx.setValue(erased.RowKey, &logRow)
	case prefixSuperseded:
		tx.setValue(erased.RowKey, new(legacySupersededKey))
	}
	return nil
}

// eraseDirtyEntries blanks the consumed entries at offsets of the page at start, whose content is data.
func (tx *transaction) eraseDirtyEntries(start uint64, data []byte, offsets []uint64) {
	page := &tx.buffers.dirtyPage
	page.start, page.data = start, page.data[:0]
	for offset := range uint64(queuePageLength) {
		var value []byte
		if value, data = cutPageEntry(data); value == nil {
			break
		}
		if start+offset < tx.state.Dirty.Head && slices.Contains(offsets, offset) {
			tx.appendToPage(page, new(DirtyEntry))
		} else {
			page.data = append(binary.AppendUvarint(page.data, uint64(len(value))), value...)
		}
	}
	tx.savePage(page)
}

// isErased reports whether EraseDrainedKeys or FinishErasure has blanked key.
func isErased(key object.Key) bool { return key == object.Key{} }
