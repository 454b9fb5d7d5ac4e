package shard

import (
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

//msgp:vartuple ReservePacks CommitPack ReplaceLayout ReleasePacks RemovePacks PackResult
//msgp:vartuple MarkDamaged
//msgp:replace topology.DiskID with:uint64
//msgp:vartuple CommitUncheckedPack MarkPackChecked
//msgp:vartuple UpdateManifests ManifestUpdate

// PackResult is the result of a command of the pack table.
type PackResult struct {
	IsRefused   bool   // The command had no effect.
	FirstNumber uint64 // Of ReservePacks.
}

// ReservePacks issues Count consecutive numbers, each for one pack or one repair. Its result is a PackResult.
type ReservePacks struct {
	Incarnation uint32 // Of the shard.
	Count       uint8
}

func (c *ReservePacks) apply(tx *transaction) (any, error) {
	first, err := tx.packs.Reserve(c.Incarnation, c.Count)
	return PackResult{FirstNumber: first}, err
}

// CommitPack opens a reserved pack whose fragments are durable. It is idempotent while the
// pack exists. Its result is a PackResult, which is a refusal if the reservation was aborted.
type CommitPack struct {
	Layout    pack.Layout
	Manifest  pack.Extent // Of the pack's Manifest, which follows the bodies.
	BodyCount int64
}

func (c *CommitPack) apply(tx *transaction) (any, error) {
	exists, err := tx.packs.Commit(&c.Layout, c.Manifest, c.BodyCount)
	return PackResult{IsRefused: !exists}, err
}

// usePack runs attach while the pack of commit is open, and closes it. A writer whose pack
// serves a single command thus needs no other. With a nil commit it only runs attach.
func (tx *transaction) usePack(commit *CommitPack, attach func() error) error {
	if commit == nil {
		return attach()
	}
	if _, err := commit.apply(tx); err != nil {
		return err
	}
	if err := attach(); err != nil {
		return err
	}
	return tx.packs.Release(commit.Layout.ID.Number)
}

// ReplaceLayout commits a repair, which wrote its fragments under the reservation Layout.Revision.
// Its result is a PackResult: a refusal if that reservation has ended, the pack is dropped, or its
// stored revision is not PreviousRevision. The reservation ends in every case.
type ReplaceLayout struct {
	Layout           pack.Layout
	PreviousRevision uint64
}

func (c *ReplaceLayout) apply(tx *transaction) (any, error) {
	isReplaced, err := tx.packs.ReplaceLayout(&c.Layout, c.PreviousRevision)
	return PackResult{IsRefused: !isReplaced}, err
}

// ReleasePacks aborts the reservations and closes the open packs among Numbers. It has no result.
type ReleasePacks struct {
	Numbers []uint64
}

func (c *ReleasePacks) apply(tx *transaction) (any, error) {
	for _, number := range c.Numbers {
		if err := tx.packs.Release(number); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// RemovePacks removes dropped packs from the table. It has no result.
type RemovePacks struct {
	Numbers []uint64
}

func (c *RemovePacks) apply(tx *transaction) (any, error) {
	for _, number := range c.Numbers {
		tx.packs.Remove(number)
	}
	return nil, nil
}

// MarkDamaged records that files on Disk are corrupt or absent. It ignores those that no
// layout places there. It has no result.
type MarkDamaged struct {
	Disk      topology.DiskID
	Fragments []pack.FragmentID
}

func (c *MarkDamaged) apply(tx *transaction) (any, error) {
	return nil, tx.packs.MarkDamaged(c.Disk, c.Fragments)
}

// CommitUncheckedPack is CommitPack for a pack that the other cluster has encoded. The pack is
// listed as unchecked until MarkPackChecked, or until it is dropped.
type CommitUncheckedPack struct {
	Pack CommitPack
}

// GetClusterVersion implements release.VersionedCommand.
func (*CommitUncheckedPack) GetClusterVersion() release.ClusterVersion {
	return release.VersionKeyUnits
}

func (c *CommitUncheckedPack) apply(tx *transaction) (any, error) {
	result, err := c.Pack.apply(tx)
	if result == (PackResult{}) {
		tx.packs.MarkUnchecked(c.Pack.Layout.ID.Number)
	}
	return result, err
}

// MarkPackChecked records that the parity and the bodies of a pack are correct. It has no result.
type MarkPackChecked struct {
	Number uint64
}

// GetClusterVersion implements release.VersionedCommand.
func (*MarkPackChecked) GetClusterVersion() release.ClusterVersion { return release.VersionKeyUnits }

func (c *MarkPackChecked) apply(tx *transaction) (any, error) {
	return nil, tx.packs.MarkChecked(c.Number)
}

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
		trimmed, err := tx.packs.FindBody(update.Trimmed)
		if err != nil || trimmed.IsEmpty() != update.Trimmed.IsEmpty() {
			return PackResult{IsRefused: true}, err
		}
		if err := tx.packs.UpdateManifest(update.Pack, update.ListedCount, update.IsLost || !trimmed.IsEmpty(), trimmed); err != nil {
			return nil, err
		}
	}
	return PackResult{}, nil
}
