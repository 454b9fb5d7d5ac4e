package shard

import (
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:vartuple CollectedQuery Collected ApplyCollectedDeletes FinishRestore

// CollectedQuery asks the peer of a restored shard for which of Keys it has no record, or only a stable tombstone.
type CollectedQuery struct {
	Incarnation uint32 // Of the restored shard.
	Keys        []object.Key
}

// Collected is the answer to a CollectedQuery.
type Collected struct {
	// IsCopied reports that the incarnation has merged every record of the peer. Until then Deletes is empty.
	IsCopied bool
	Deletes  ApplyCollectedDeletes
	// Version and Shipped are those of the peer's Status. They are zero unless IsCopied is set, and in a reply of release 1.1.0.
	Version, Shipped object.Version
}

// FindCollected answers query from the applied state.
func (s *Shard) FindCollected(query *CollectedQuery) (Collected, error) {
	status, err := s.GetStatus()
	if err != nil || status.IsCopying || status.PeerIncarnation != uint64(query.Incarnation) {
		return Collected{}, err
	}
	table := s.table.Load()
	for stable := status.Stable; ; {
		deletes := ApplyCollectedDeletes{Stable: stable}
		for _, key := range query.Keys {
			var row recordRow
			if err := row.loadStored(table, key); err != nil {
				return Collected{}, err
			}
			if row.isCollected(stable) {
				deletes.Keys = append(deletes.Keys, key)
			}
		}
		// A missing record is a tombstone only at the stable version of the moment at which it was missing.
		var stored state
		if _, err := getValue(table, stateKey, &stored); err != nil || stored.Stable == stable {
			return Collected{IsCopied: true, Deletes: deletes, Version: status.Version, Shipped: status.Shipped}, err
		}
		stable = stored.Stable
	}
}

// isCollected reports whether the record is missing, or has a tombstone at or below stable. An edit from a forced cluster,
// which ships while it reconciles, stores such a tombstone for a missing record, possibly after the copy has passed its key.
func (r *recordRow) isCollected(stable object.Version) bool {
	_, isKeyEdit := r.key.ParseKeyEdit()
	return !r.exists || (!isKeyEdit && !r.Record.IsVisible() && !r.Record.Content.Version.After(stable))
}

// ApplyCollectedDeletes merges a tombstone at the peer's stable version into the records of Keys, which
// the peer lacks. Content above that version is merely unshipped, and stays. It has no result.
type ApplyCollectedDeletes struct {
	Stable object.Version
	Keys   []object.Key
}

func (a *ApplyCollectedDeletes) apply(tx *transaction) (any, error) {
	for _, key := range a.Keys {
		if err := a.applyToRecord(tx, key); err != nil {
			return nil, err
		}
	}
	return nil, tx.settleKeys(a.Keys)
}

func (a *ApplyCollectedDeletes) applyToRecord(tx *transaction, key object.Key) error {
	// The peer's copy has brought the effect of such an edit. The tombstones that would show its target are gone.
	if edit, isKeyEdit := key.ParseKeyEdit(); isKeyEdit && !edit.Version.After(a.Stable) {
		return tx.discardKeyEdit(key.GetObjectKey(), edit)
	}
	row, err := tx.loadRecord(key)
	// A prefix tombstone is not visible. At a higher version, it would delete later objects.
	if err != nil || !row.Record.IsVisible() || !a.Stable.After(row.Record.Content.Version) {
		return err
	}
	return tx.replaceRecord(row, new(object.Merge(row.Record, object.NewTombstone(a.Stable))), rowstore.Body{})
}

// FinishRestore lets an incarnation of the shard serve. It has no result.
type FinishRestore struct {
	Incarnation uint32
	// Epoch and Revision are at or above any that the lost entries carried.
	Epoch    object.Epoch
	Revision uint64
}

func (f *FinishRestore) apply(tx *transaction) (any, error) {
	tx.state.observeEpochAndRevision(f.Epoch, f.Revision)
	tx.state.ReconciledIncarnation = max(tx.state.ReconciledIncarnation, f.Incarnation)
	return nil, nil
}

// GetReconciledIncarnation returns the highest Incarnation of any applied FinishRestore, or zero.
func (s *Shard) GetReconciledIncarnation() uint32 { return s.published.Load().ReconciledIncarnation }

// IsReconciled reports whether the restore that began incarnation has finished. Incarnation 0 needs none.
func (s *Shard) IsReconciled(incarnation uint32) bool {
	return incarnation <= s.published.Load().ReconciledIncarnation
}
