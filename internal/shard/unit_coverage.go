package shard

import "github.com/epochstore/epochstore/internal/object"

// SelectsAllChanges reports whether a unit of q for which Unit.IsComplete holds has every change of an ended epoch to its object.
// The receiver cannot tell that a unit withholds the removal of Pinned, or the versions above Below, and would take the key as settled.
func (q *UnitQuery) SelectsAllChanges() bool {
	return q.Pinned == object.Key{} && q.Below == object.Key{}
}
