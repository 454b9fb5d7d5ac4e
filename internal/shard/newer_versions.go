package shard

import "github.com/epochstore/epochstore/internal/object"

//msgp:vartuple NewerVersions

// NewerVersions requires that Count versions above an expiring one remain of those that a scan saw.
type NewerVersions struct {
	Count   int
	Through object.Version // The highest content version that the scan saw.
}

// evaluate evaluates n for the version in row.
func (n *NewerVersions) evaluate(tx *transaction, row *recordRow) (WriteStatus, error) {
	key, count := row.key.GetObjectKey(), 0
	countIfNewer := func(record *object.Record) (needsMore bool) {
		isNewer := record.GetPosition().Compare(row.Record.GetPosition()) > 0
		if isNewer && record.IsVisible() && !record.Content.Version.After(n.Through) {
			count++
		}
		return isNewer && count < n.Count
	}
	var null recordRow
	if err := null.load(tx.getView(), key); err != nil {
		return 0, err
	}
	countIfNewer(&null.Record)
	if err := tx.scanNamedVersions(tx.getCursorSource(), key, countIfNewer); err != nil || count < n.Count {
		return StatusRecordChanged, err
	}
	return StatusApplied, nil
}
