package shard

import (
	"errors"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:vartuple UpdateManifests ManifestUpdate

// A manifest keeps the names of deleted objects. To erase them without copying the pack's bodies, the
// leader stores a trimmed manifest as a body in another pack, and the shard erases the old one's key.

// ErrManifestLost reports that a pack's trimmed manifest was in a pack that became unreadable.
var ErrManifestLost = errors.New("the manifest is lost")

// MakeManifestBodyKey returns the key of the row that holds the trimmed manifest of a pack.
func MakeManifestBodyKey(number uint64) BodyKey { return makePackKey(prefixManifest, number) }

// GetManifestPack returns the pack whose trimmed manifest the row holds. It reports false for any other row.
func (k BodyKey) GetManifestPack() (uint64, bool) {
	if k[0] != prefixManifest {
		return 0, false
	}
	return decodePositionKey(k), true
}

// HasObjectName reports whether k contains the name of an object.
func (k BodyKey) HasObjectName() bool { return k[0] == prefixRecord || k[0] == prefixRetained }

// IsManifestOutdated reports whether the manifest of a closed pack may list a row that has given up its body.
func (u *PackUsage) IsManifestOutdated() bool { return !u.IsOpen && u.ReferenceCount < u.ListedCount }

// UpdateManifests skips packs that have been dropped. Its result is a PackResult, which
// is a refusal of the remaining updates once a Trimmed is not in an open pack.
type UpdateManifests struct {
	Updates []ManifestUpdate
}

// ManifestUpdate changes the manifest of one pack.
type ManifestUpdate struct {
	Pack        uint64
	ListedCount int64       // The pack's ReferenceCount before its rows were looked up.
	Trimmed     pack.Extent // Replaces the manifest, unless it is empty.
	IsLost      bool        // Leaves the pack without a manifest.
}

func (c *UpdateManifests) apply(tx *transaction) (any, error) {
	for _, update := range c.Updates {
		trimmed, err := tx.findPackedBody(update.Trimmed)
		if err != nil || trimmed.IsEmpty() != update.Trimmed.IsEmpty() {
			return PackResult{IsRefused: true}, err
		}
		usage, err := tx.openPackUsage(update.Pack)
		if usage != nil {
			if usage.ListedCount = update.ListedCount; update.IsLost || !trimmed.IsEmpty() {
				err = tx.replaceManifest(usage, trimmed)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return PackResult{}, nil
}

func (tx *transaction) replaceManifest(usage *PackUsage, trimmed rowstore.Body) error {
	usage.Manifest.Key = pack.Key{}
	rowKey := MakeManifestBodyKey(usage.Number)
	if err := tx.deleteRow(rowKey); err != nil || trimmed.IsEmpty() {
		return err
	}
	tx.batch.Set(rowKey, nil, trimmed)
	return tx.referenceBody(trimmed)
}
