package shard

import "github.com/epochstore/epochstore/internal/object"

// Versions replicate independently, so the delete of one can overtake the upload of its successor or the
// delete of its predecessor. Merged then, it would make reads fall back to a version that is older on both clusters.

// wouldRegress reports whether offer deletes the current version, which is in row, and leaves another one current than on the sender.
func (tx *transaction) wouldRegress(row *recordRow, offer *Offer) (bool, error) {
	if offer.CurrentVersion == nil || !row.Record.IsVisible() {
		return false, nil
	}
	highestOther, err := tx.findHighestOtherVersion(row)
	return row.Record.Content.Version.After(highestOther) && highestOther != *offer.CurrentVersion, err
}

// ListDeletedVersions returns an offer for the null version of an object and each
// other version in (lower, upper), if it is deleted and its tombstone has not been collected.
func (s *Shard) ListDeletedVersions(key object.Key, lower, upper object.Version) (offers []Offer, err error) {
	keys := []object.Key{key}
	if upper.After(lower) {
		first, end := makeFollowingKey(key.MakeVersionKey(object.VersionID(upper))), key.MakeVersionKey(object.VersionID(lower))
		err = scanValues(s.table.Load(), makeRecordKey(first), makeRecordKey(end), func(rowKey []byte, _ *storedRecord) bool {
			keys = append(keys, decodeRecordKey(rowKey))
			return true
		})
	}
	for index := 0; index < len(keys) && err == nil; index++ {
		var record *object.Record
		if record, err = s.GetRecord(keys[index]); record != nil && record.Content.Deleted {
			offers = append(offers, Offer{Key: keys[index], Record: *record})
		}
	}
	return offers, err
}
