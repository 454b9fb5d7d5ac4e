package shard

import (
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
)

//msgp:ignore HeldKey HeldPage

// HeldKey names content that was removed during a hold period, or a delete marker that was stored in one.
type HeldKey struct {
	Key     object.Key // Of the object.
	Version object.VersionInfo
	// DeletedAt is zero, or the date in Unix milliseconds of a delete of the content that replaced Version.
	DeletedAt int64 `json:",omitempty"`
}

// HeldPage is a part of a shard's held copies.
type HeldPage struct {
	Keys []HeldKey
	Next []byte // Where to continue; nil after the last page.
}

// isHeld reports whether the row has a held copy under one of the epochs from first through last. Superseded content of those
// epochs counts too: it may be newer than any that the peer holds, and its row does not give it up until the peer's write arrives.
func (r *retainedContent) isHeld(first, last object.Epoch) bool {
	isSelected := func(epoch object.Epoch) bool { return first <= epoch && epoch <= last }
	isSuperseded := func(c retainedCopy) bool { return isSelected(c.Epoch) && c.Superseded.Has(object.ContentRegister) }
	return (r.Held != nil && isSelected(r.Held.Epoch)) || slices.ContainsFunc(r.Copies, isSuperseded)
}

// ListHeld returns the next copies of the epochs from first through last whose names start with prefix.Name. from is nil or the last page's Next.
func (s *Shard) ListHeld(first, last object.Epoch, prefix object.Key, from []byte) (page HeldPage, err error) {
	source := s.getView()
	page.Next, err = s.scanRetainedRows(appendObjectKey(nil, prefixRetained, prefix), from, func(rowKey []byte, row *retainedContent) error {
		if !row.isHeld(first, last) {
			return nil
		}
		key := decodeRetainedKey(rowKey)
		isPurged, err := row.isPurged(source, key)
		if !isPurged {
			page.Keys = append(page.Keys, HeldKey{Key: key, Version: row.getContent().GetVersionInfo(), DeletedAt: row.DeletedAt})
		}
		return err
	})
	return page, err
}

// LocateHeld is LocateObject for the result of ListHeld with the given version key and content version.
func (s *Shard) LocateHeld(versionKey object.Key, content object.Version, buffer []byte) (*object.Record, []byte, *pack.Address, error) {
	purge, err := s.FindPurgeVersion(versionKey)
	if err != nil {
		return nil, nil, nil, err
	}
	return s.locateCopy(makeRetainedKey(versionKey, content), versionKey, buffer, func(row *retainedContent) *object.Record {
		if row.isEmpty() || purge.After(row.getContent().GetOrigin()) {
			return nil
		}
		return row.getRecord()
	})
}

// ReadHeldUsage returns the held copies and markers of epoch by bucket.
func (s *Shard) ReadHeldUsage(epoch object.Epoch) (map[object.BucketID]BucketUsage, error) {
	usages := map[object.BucketID]BucketUsage{}
	err := scanValues(s.table.Load(), makeHeldUsageKey(epoch, 0), makeHeldUsageKey(epoch+1, 0), func(rowKey []byte, usage *BucketUsage) bool {
		usages[decodeHeldUsageBucket(rowKey)] = *usage
		return true
	})
	return usages, err
}
