package shard

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:ignore pastVersion keyHistory

// Above the stable version, the rows of an object say which of its versions existed at any write: the key of a version's
// tombstone has its creation, and the tombstone its earliest removal. A null version leaves such a tombstone too, if it
// has object.ContentMayCoverVersions. Any other null version does only if a self-copy may lie beneath it. See mayCoverSelfCopy.

// pastVersion is a version or delete marker that exists or has existed.
type pastVersion struct {
	key      object.Key
	position object.VersionID
	record   object.Record
}

// isRemoval reports whether record, the record of key, is the tombstone of a version. Before a version arrives, its edits lie beside a lower tombstone.
func isRemoval(key object.Key, record *object.Record) bool {
	return record.Content.Deleted && key.IsVersion() && !key.GetVersion().After(record.Content.Version)
}

// newPastVersion returns the named version in a row, after removals and the prefix tombstone at purge.
func newPastVersion(rowKey []byte, stored *storedRecord, removals map[object.Key]object.Version, purge object.Version) *pastVersion {
	past := &pastVersion{key: decodeRecordKey(rowKey), record: stored.Record}
	past.position = past.key.GetVersionID()
	past.applyRemoval(removals[past.key])
	applyCoveringVersion(&past.record, purge)
	return past
}

// hasExisted reports false if the row holds only edits of a version that has yet to arrive.
func (p *pastVersion) hasExisted() bool { return p.record.IsVisible() || isRemoval(p.key, &p.record) }

func (p *pastVersion) existedAt(version object.Version) bool {
	return version.After(p.position.Version) && (p.record.IsVisible() || p.record.Content.Version.After(version))
}

// applyRemoval ends p at removal, if it existed then.
func (p *pastVersion) applyRemoval(removal object.Version) {
	if p.existedAt(removal) {
		p.record = object.NewTombstone(removal)
	}
}

func (p *pastVersion) isNull() bool {
	return p.key.IsObject() || p.record.Content.Flags.MayCoverVersions()
}

// keyHistory holds past versions of one object.
type keyHistory struct {
	versions []*pastVersion // Highest first.
	nullRow  *pastVersion   // The row of the null version is among versions, even if it is a tombstone.
}

// loadHistory returns the past versions of key, down to a stable one beneath which none of edits can reach.
// removals, which may be nil, maps the key of a row to a pending write that removes or replaces its version. pending are the object's stored pending offers.
func (v view) loadHistory(key object.Key, edits keyEdits, removals map[object.Key]object.Version, pending []Offer) (keyHistory, error) {
	var null recordRow
	if err := null.load(v, key); err != nil {
		return keyHistory{}, err
	}
	purge, err := v.findPrefixVersion(key)
	if err != nil {
		return keyHistory{}, err
	}
	var lowestFound object.VersionID
	if len(edits) > 0 {
		lowestFound = slices.MinFunc(edits, func(x, y *keyEdit) int { return x.Found.Compare(y.Found) }).Found
	}
	nullRow := &pastVersion{key: key, position: null.Record.GetPosition(), record: null.Record}
	nullRow.applyRemoval(removals[key])
	versions := []*pastVersion{nullRow}
	err = v.scanStoredVersions(key, highestPosition, func(rowKey []byte, stored *storedRecord) bool {
		past := newPastVersion(rowKey, stored, removals, purge)
		if past.hasExisted() {
			versions = append(versions, past)
		}
		return !past.record.IsVisible() || past.position.Version.After(v.state.Stable) ||
			(len(edits) > 0 && (past.position.Compare(lowestFound) > 0 || !past.existedAt(edits[0].Version)))
	})
	versions = v.addPendingVersions(key, versions, purge, pending)
	slices.SortStableFunc(versions, compareHighestFirst)
	return keyHistory{versions: versions, nullRow: nullRow}, err
}

func compareHighestFirst(x, y *pastVersion) int { return y.position.Compare(x.position) }

// countAbove returns the number of past versions above position.
func (h keyHistory) countAbove(position object.VersionID) int {
	count, _ := slices.BinarySearchFunc(h.versions, position, func(past *pastVersion, position object.VersionID) int { return position.Compare(past.position) })
	return count
}

// listVersionsAt returns the past versions at position. A null version and its tombstone can share one.
func (h keyHistory) listVersionsAt(position object.VersionID) []*pastVersion {
	start := h.countAbove(position)
	end := start
	for end < len(h.versions) && h.versions[end].position == position {
		end++
	}
	return h.versions[start:end:end]
}

// listCopySources returns the past versions at found and the row of the null version, highest first.
func (h keyHistory) listCopySources(found object.VersionID) []*pastVersion {
	sources := h.listVersionsAt(found)
	if h.nullRow.position != found {
		sources = append(sources, h.nullRow)
		slices.SortStableFunc(sources, compareHighestFirst)
	}
	return sources
}

func (h keyHistory) hadNamedVersionAt(version object.Version) bool {
	return slices.ContainsFunc(h.versions, func(past *pastVersion) bool { return !past.isNull() && past.existedAt(version) })
}

// wasFoundRemoved reports whether the version that edit found is known to have been removed before it.
func (h keyHistory) wasFoundRemoved(edit *keyEdit, stable object.Version) bool {
	if found := h.listVersionsAt(edit.Found); len(found) > 0 {
		return !found[0].existedAt(edit.Version)
	}
	return !edit.Found.Version.After(stable) || (edit.Flags&object.KeyEditFoundNull != 0 && h.nullRow.position.Compare(edit.Found) > 0)
}

// assignTargets sets the target of each edit to the position of the version that was current at it, if there was one.
func (h keyHistory) assignTargets(edits keyEdits, stable object.Version) {
	unassigned := slices.Clone(edits)
	nextNull := object.HighestVersion // A later null version's tombstone ends the one in nullRow, whose replacement may still lack its body.
	for _, past := range h.versions { // The edits at which a version existed are consecutive.
		start := unassigned.countThrough(past.position.Version)
		end := start
		for ; end < len(unassigned) && past.existedAt(unassigned[end].Version) && (past != h.nullRow || nextNull.After(unassigned[end].Version)); end++ {
			unassigned[end].target = past.position
		}
		unassigned = slices.Delete(unassigned, start, end)
		if past.isNull() && past.position != h.nullRow.position {
			nextNull = past.position.Version
		}
	}
	var copiedNull object.VersionID // The source of the next self-copy of a null version.
	for _, edit := range slices.Backward(edits) {
		isCopy := edit.Flags&object.KeyEditIsCopy != 0
		if edit.target.Compare(edit.Found) < 0 && (isCopy || !h.wasFoundRemoved(edit, stable)) {
			edit.target = edit.Found // That version, or its copy, has yet to arrive.
		}
		edit.target = cmp.Or(edit.target, copiedNull) // A removed null version leaves no trace in the history if it was the lowest.
		if isCopy && edit.Flags&object.KeyEditFoundNull != 0 {
			copiedNull = edit.Found
		}
	}
}

// recordNullRemoval stores that the null version of key with content removed existed until the given version at most.
// write, unless nil, is the local write that removed it.
func (tx *transaction) recordNullRemoval(key object.Key, removed *object.Content, until object.Version, write *Write) error {
	flags := object.ContentMayCoverVersions
	if removed.Version.After(tx.state.Stable) {
		flags |= removed.Flags & object.ContentIsImplicitMarker // See settlePastMarkers.
	} else if removed.Deleted {
		until = removed.Version
	}
	var row recordRow
	if err := row.loadStored(tx.batch, key.MakeVersionKey(object.VersionID{Version: removed.Version})); err != nil || (isRemoval(row.key, &row.Record) && !row.Record.Content.Version.After(until)) {
		return err
	}
	tombstone := object.NewTombstone(until)
	if tombstone.Content.Flags = flags; write != nil {
		if err := tx.markDirty(&row, &tombstone, write.Time); err != nil {
			return err
		}
	}
	return tx.replaceRecord(&row, &tombstone, rowstore.Body{})
}

// orderNullVersions ends each past null version no later than the next one began. It returns those that it has changed.
func (h keyHistory) orderNullVersions() (changed []*pastVersion) {
	next := object.HighestVersion
	for _, past := range h.versions {
		if !past.isNull() || past.position.Version == next { // A tombstone can arrive before the write that replaces its null version.
			continue
		}
		if past.record.Content.Version.After(next) {
			past.record.SetVersions(object.AllRegisters, next)
			changed = append(changed, past)
		}
		next = past.position.Version
	}
	return changed
}
