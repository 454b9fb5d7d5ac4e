package shard

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
)

//msgp:vartuple heldCopy Hold
//msgp:ignore holdRule heldUsageID

// After a failover, clients delete and overwrite objects on the basis of stale reads. So that an operator can undo that, a shard
// keeps a held copy of the content that such a command removes. It is part of the content's retained row, which takes over the
// body and which a purge deletes. A delete marker hides content without removing it, so the shard holds the marker instead.

// prefixHeldUsage is the row prefix of: hold epoch, bucket -> BucketUsage, which counts markers too.
const prefixHeldUsage = 'h'

// heldUsageID identifies a prefixHeldUsage row.
type heldUsageID struct {
	epoch  object.Epoch
	bucket object.BucketID
}

// heldCopy is removed content, or a delete marker. Users removed that content themselves, so unlike a retainedCopy it yields to live bodies.
type heldCopy struct {
	Epoch    object.Epoch // Of its Hold.
	Sequence uint64       // Orders the copies of one Hold by their removal.
	Record   object.Record
}

// Hold describes the held copies that a shard stores under one epoch.
//
// Invariant: CopyCount and ByteCount equal the sums of that epoch's prefixHeldUsage rows, and
// every copy has a Sequence in [EvictedBelow, NextSequence).
type Hold struct {
	Epoch                      object.Epoch
	CopyCount, ByteCount       int64
	NextSequence, EvictedBelow uint64
	EvictedCount, EvictedBytes int64 // Deleted early for lack of space.
	EvictedAt                  int64 // Unix milliseconds, of the latest eviction.
}

// holdRule says what the current command holds. Without an epoch, it holds nothing.
type holdRule struct {
	epoch              object.Epoch // Content of this or an earlier epoch is held, under this one.
	skipsMarkers       bool
	recordsDeleteDates bool // It applies outside a hold period too.
	// These are Merge.IsRestore and Merge.BacklogStarts.
	isRestore         bool
	peerBacklogStarts []object.Version
}

func (s *state) searchHolds(epoch object.Epoch) (index int, found bool) {
	return slices.BinarySearchFunc(s.Holds, epoch, func(hold Hold, epoch object.Epoch) int { return cmp.Compare(hold.Epoch, epoch) })
}

func makeHeldUsageKey(epoch object.Epoch, bucket object.BucketID) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32([]byte{prefixHeldUsage}, uint32(epoch)), uint64(bucket))
}

func decodeHeldUsageBucket(rowKey []byte) object.BucketID {
	return object.BucketID(binary.BigEndian.Uint64(rowKey[1+4:]))
}

func isDeleteMarker(record *object.Record) bool {
	return record.IsVisible() && record.Content.Flags.IsDeleteMarker()
}

// isRemovalHeld reports whether the content of row is held when successor replaces it.
// Purged content is never held, because row.Record includes the prefix tombstones.
func (tx *transaction) isRemovalHeld(row *recordRow, successor *object.Content) bool {
	rule := &tx.hold
	if rule.epoch == 0 || !row.Record.HasContent() || row.Record.Content.GetOrigin().Epoch > rule.epoch || !row.key.IsObjectOrVersion() {
		return false
	}
	// The content of a restored shard may have been removed long before the failover. If it was not, the peer holds it,
	// unless the peer lacked a change of it, or removed it by a change that was unshipped at the failover.
	// Even then the content is outdated if that change has replaced a later one that had shipped.
	removal, replaced := successor.Version, successor.GetReplacedVersion()
	isOutdated := replaced.After(row.Record.Content.Version) && !isInBacklog(rule.peerBacklogStarts, replaced)
	return !rule.isRestore || row.IsRetained || (removal.Epoch <= rule.epoch && isInBacklog(rule.peerBacklogStarts, removal) && !isOutdated)
}

// holdOrReleaseContent disposes of the content that row is giving up for successor.
func (tx *transaction) holdOrReleaseContent(row *recordRow, successor *object.Content) error {
	if !tx.isRemovalHeld(row, successor) {
		return tx.releaseContent(row)
	}
	retained, err := tx.loadRetained(makeRetainedKey(row.key, row.storedVersion))
	if err != nil {
		return err
	}
	if retained.OwnsBody { // A repair has brought back content of which there is a copy.
		return tx.releaseContent(row)
	}
	retained.OwnsBody, retained.body, row.IsRetained = true, row.body, false
	tx.storeHeld(retained, &row.Record)
	return nil
}

// holdMarker holds record, which is about to replace that of row, if it is a new delete marker.
func (tx *transaction) holdMarker(row *recordRow, record *object.Record) error {
	isStored := isDeleteMarker(&row.Record) && row.Record.Content.Version == record.Content.Version
	if tx.hold.epoch == 0 || tx.hold.skipsMarkers || !isDeleteMarker(record) || isStored || !row.key.IsObjectOrVersion() {
		return nil
	}
	retained, err := tx.loadRetained(makeRetainedKey(row.key, record.Content.Version))
	if err != nil || retained.Held != nil {
		return err
	}
	tx.storeHeld(retained, record)
	return nil
}

// selectHeldFields returns what a held copy keeps of record. A restored object is private, so it has no grants.
// It keeps the edits beneath bound ones, because those also govern any newer content that an undo restores instead.
func selectHeldFields(record *object.Record) object.Record {
	held := object.Record{Content: record.Content, Headers: record.Headers, Tags: record.Tags}
	if record.Unbound == nil {
		return held
	}
	unbound := object.Fields{Headers: record.Unbound.Headers, Tags: record.Unbound.Tags}
	if unbound.Headers.Version == record.Content.Version {
		unbound.Headers.Values = nil
	}
	if unbound.Tags.Version == record.Content.Version {
		unbound.Tags = object.Tags{Version: unbound.Tags.Version}
	}
	if unbound.GetLatestVersion() != (object.Version{}) {
		held.Unbound = &unbound
	}
	return held
}

// storeHeld stores retained with a held copy of record.
func (tx *transaction) storeHeld(retained *retainedRow, record *object.Record) {
	index, found := tx.state.searchHolds(tx.hold.epoch)
	if !found {
		tx.state.Holds = slices.Insert(tx.state.Holds, index, Hold{Epoch: tx.hold.epoch})
	}
	hold := &tx.state.Holds[index]
	retained.Held = &heldCopy{Epoch: hold.Epoch, Sequence: hold.NextSequence, Record: selectHeldFields(record)}
	hold.NextSequence++
	tx.setRow(retained.rowKey, &retained.retainedContent, retained.body)
	tx.countHeld(retained, 1)
}

// countHeld records that the held copy of retained was added (increment 1) or deleted (-1). saveUsage writes the counter rows.
func (tx *transaction) countHeld(retained *retainedRow, increment int64) {
	held := retained.Held
	change := BucketUsage{Objects: increment, Bytes: increment * held.Record.Content.Size}
	index, _ := tx.state.searchHolds(held.Epoch)
	tx.state.Holds[index].CopyCount += change.Objects
	tx.state.Holds[index].ByteCount += change.Bytes

	changes, id := &tx.buffers.usage, heldUsageID{epoch: held.Epoch, bucket: object.BucketID(decodePositionKey(retained.rowKey))}
	if changes.held == nil {
		changes.held = map[heldUsageID]BucketUsage{}
	}
	changes.held[id] = changes.held[id].Add(change)
}

// deleteHeld deletes the held copy of retained, if any, and the row unless it has other copies.
func (tx *transaction) deleteHeld(retained *retainedRow) error {
	if retained.Held == nil {
		return nil
	}
	tx.countHeld(retained, -1)
	parts := retained.getContent().Parts
	retained.Held = nil
	return tx.storeRemainingCopies(retained, parts)
}
