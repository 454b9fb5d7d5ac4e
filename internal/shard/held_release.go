package shard

import (
	"bytes"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

//msgp:vartuple ReleaseHeld

// ReleaseHeld deletes the held copies in the given retained rows, as one step of the
// release of those of Epoch with a Sequence below Below. It is idempotent and has no result.
type ReleaseHeld struct {
	Epoch   object.Epoch
	Below   uint64
	RowKeys [][]byte
	IsLast  bool // No other row has such a copy.
	// EvictedAt is zero if the copies have expired. Otherwise they make room for live bodies, and it is the time in Unix milliseconds.
	EvictedAt int64
	// IsRedundant narrows the release to the copies whose bytes are their object's current content again, as after an undo.
	// They have neither expired nor count as evicted. The same holds for the copies that a restore has lost, so it sets this too.
	IsRedundant bool
}

// GetClusterVersion implements release.VersionedCommand.
func (*ReleaseHeld) GetClusterVersion() release.ClusterVersion { return release.VersionSettledKeys }

func (c *ReleaseHeld) validate(int64) error { return validateRetainedKeys(c.RowKeys) }

func (c *ReleaseHeld) selectsCopy(held *heldCopy) bool {
	return held != nil && held.Epoch == c.Epoch && held.Sequence < c.Below
}

func (c *ReleaseHeld) apply(tx *transaction) (any, error) {
	index, found := tx.state.searchHolds(c.Epoch)
	if !found {
		return nil, nil
	}
	hold := &tx.state.Holds[index]
	previous := *hold
	for _, rowKey := range c.RowKeys {
		retained, err := tx.loadRetained(rowKey)
		if err == nil && c.selectsCopy(retained.Held) {
			err = tx.deleteHeld(retained)
		}
		if err != nil {
			return nil, err
		}
	}
	if c.IsRedundant {
		return nil, nil
	}
	if c.IsLast && c.EvictedAt != 0 {
		hold.EvictedBelow = max(hold.EvictedBelow, c.Below)
	}
	switch {
	case c.EvictedAt == 0 && hold.CopyCount == 0:
		tx.state.Holds = slices.Delete(tx.state.Holds, index, index+1)
	case c.EvictedAt != 0 && hold.CopyCount < previous.CopyCount:
		hold.EvictedCount += previous.CopyCount - hold.CopyCount
		hold.EvictedBytes += previous.ByteCount - hold.ByteCount
		hold.EvictedAt = c.EvictedAt
	}
	return nil, nil
}

// PlanHeldRelease returns template with the next rows, and where to continue. from is nil at first. template.Below
// must not exceed the NextSequence of a Hold that was listed before, or the scan could miss a copy.
func (s *Shard) PlanHeldRelease(template ReleaseHeld, from []byte) (command *ReleaseHeld, next []byte, err error) {
	source, closeSnapshot, err := s.openSnapshot()
	if err != nil {
		return nil, nil, err
	}
	defer closeSnapshot()
	next, err = s.scanRetainedRows([]byte{prefixRetained}, from, func(rowKey []byte, row *retainedContent) (err error) {
		isSelected := template.selectsCopy(row.Held)
		if isSelected && template.IsRedundant {
			isSelected, err = s.hasSameCurrentBytes(source, decodeRetainedKey(rowKey), &row.Held.Record)
		}
		if isSelected {
			template.RowKeys = append(template.RowKeys, bytes.Clone(rowKey))
		}
		return err
	})
	template.IsLast = next == nil
	return &template, next, err
}

// hasSameCurrentBytes reports whether held has content, and the current version of key has the same size and ETag.
func (s *Shard) hasSameCurrentBytes(source cursorSource, key object.Key, held *object.Record) (bool, error) {
	var current recordRow
	if err := s.loadCurrentVersion(source, &current, key); err != nil || !held.HasContent() || !current.Record.HasContent() {
		return false, err
	}
	return current.Record.Content.Size == held.Content.Size && current.Record.Content.GetETag() == held.Content.GetETag(), nil
}

// EvictionPause is how long PauseEviction lasts. It exceeds the time in which the space of a released copy becomes free.
const EvictionPause = 2 * time.Minute

// PauseEviction keeps this replica from evicting held copies, except redundant ones, for EvictionPause.
func (s *Shard) PauseEviction(now time.Time) { s.evictionPausedAt.Store(&now) }

// IsEvictionPaused reports whether PauseEviction was called within EvictionPause before now.
func (s *Shard) IsEvictionPaused(now time.Time) bool {
	pausedAt := s.evictionPausedAt.Load()
	return pausedAt != nil && now.Sub(*pausedAt) < EvictionPause
}

// ListHolds returns the shard's holds in the order of their epochs. The caller must not modify the result.
func (s *Shard) ListHolds() []Hold { return s.published.Load().Holds }
