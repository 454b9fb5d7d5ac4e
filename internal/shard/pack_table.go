package shard

import (
	"errors"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/topology"
)

//msgp:vartuple ReservePacks CommitPack ReplaceLayout ReleasePacks RemovePacks PackResult

// A pack passes through these states, and never returns to an earlier one.
//
//	State     Rows                 Ends with
//	reserved  hold                 CommitPack; ReleasePacks aborts the reservation
//	open      hold, layout, usage  ReleasePacks; only now can rows attach to the pack
//	closed    layout, usage        the release of its last body
//	dropped   dropped layout       RemovePacks, once its fragments are deleted

// packSerialBits is the width of the part of a pack number that counts reservations. The
// shard's incarnation is above it, so a restore from an older table reissues no number.
const packSerialBits = 40

// MakePackID returns the ID of the pack that shard id has reserved under number.
func MakePackID(id topology.ShardID, number uint64) pack.ID {
	return pack.ID{Shard: id, Incarnation: number >> packSerialBits, Number: number}
}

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
	totals, err := tx.openPackTotals()
	if err != nil {
		return nil, err
	}
	totals.LastNumber = max(totals.LastNumber, uint64(c.Incarnation)<<packSerialBits)
	result := PackResult{FirstNumber: totals.LastNumber + 1}
	for range c.Count {
		totals.LastNumber++
		tx.batch.Set(makePackKey(prefixPackHold, totals.LastNumber), nil, rowstore.Body{})
	}
	return result, nil
}

// isReserved reports whether number is held and has not been committed.
func (tx *transaction) isReserved(number uint64) (bool, error) {
	if _, isHeld, err := tx.batch.Get(makePackKey(prefixPackHold, number)); err != nil || !isHeld {
		return false, err
	}
	usage, err := tx.openPackUsage(number)
	return usage == nil, err
}

// CommitPack opens a reserved pack whose fragments are durable. It is idempotent while the
// pack exists. Its result is a PackResult, which is a refusal if the reservation was aborted.
type CommitPack struct {
	Layout    pack.Layout
	Manifest  pack.Extent // Of the pack's Manifest, which follows the bodies.
	BodyCount int64
}

func (c *CommitPack) apply(tx *transaction) (any, error) {
	number := c.Layout.ID.Number
	if usage, err := tx.openPackUsage(number); err != nil || usage != nil {
		if err == nil && usage.IsOpen && c.Layout.IsAppendable() && (c.Manifest.Offset > usage.Manifest.Offset || !c.Manifest.IsEmpty()) {
			tx.setValue(makePackKey(prefixPackLayout, number), &c.Layout)
			tx.packs.totals.BodyBytes += int64(c.Manifest.Offset) - usage.GetBodyBytes()
			usage.Manifest, usage.ListedCount = c.Manifest, c.BodyCount
		}
		return PackResult{}, err
	}
	if isReserved, err := tx.isReserved(number); err != nil || !isReserved {
		return PackResult{IsRefused: true}, err
	}
	tx.addLayout(&c.Layout)
	return PackResult{}, tx.addPackUsage(&PackUsage{Number: number, Manifest: c.Manifest, IsOpen: true, ListedCount: c.BodyCount})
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
	if err := attach(); err != nil || commit.Layout.IsAppendable() {
		return err
	}
	return tx.releasePack(commit.Layout.ID.Number)
}

// addLayout stores layout and indexes it by disk. An incomplete pack is also indexed under the zero DiskID.
func (tx *transaction) addLayout(layout *pack.Layout) {
	tx.setValue(makePackKey(prefixPackLayout, layout.ID.Number), layout)
	for _, fragment := range layout.Fragments {
		tx.batch.Set(makeDiskPackKey(fragment.Disk, layout.ID.Number), nil, rowstore.Body{})
	}
	if !layout.IsComplete() {
		tx.batch.Set(makeDiskPackKey(0, layout.ID.Number), nil, rowstore.Body{})
	}
}

func (tx *transaction) removeLayout(layout *pack.Layout) {
	if !layout.IsComplete() {
		tx.batch.Delete(makeDiskPackKey(0, layout.ID.Number))
	}
	tx.batch.Delete(makePackKey(prefixPackLayout, layout.ID.Number))
	for _, fragment := range layout.Fragments {
		tx.batch.Delete(makeDiskPackKey(fragment.Disk, layout.ID.Number))
	}
}

// ReplaceLayout commits a repair, which wrote its fragments under the reservation Layout.Revision.
// Its result is a PackResult: a refusal if that reservation has ended, the pack is dropped, or its
// stored revision is not PreviousRevision. The reservation ends in every case.
type ReplaceLayout struct {
	Layout           pack.Layout
	PreviousRevision uint64
}

func (c *ReplaceLayout) apply(tx *transaction) (any, error) {
	refusal := PackResult{IsRefused: true}
	if isReserved, err := tx.isReserved(c.Layout.Revision); err != nil || !isReserved {
		return refusal, err
	}
	tx.batch.Delete(makePackKey(prefixPackHold, c.Layout.Revision))
	stored, err := getLayout(tx.batch, c.Layout.ID.Number)
	if err != nil || stored == nil || stored.Revision != c.PreviousRevision {
		return refusal, err
	}
	copyDamage(&c.Layout, stored)
	tx.removeLayout(stored)
	tx.addLayout(&c.Layout)
	return PackResult{}, nil
}

// ReleasePacks aborts the reservations and closes the open packs among Numbers. It has no result.
type ReleasePacks struct {
	Numbers []uint64
}

func (c *ReleasePacks) apply(tx *transaction) (any, error) {
	for _, number := range c.Numbers {
		if err := tx.releasePack(number); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

func (tx *transaction) releasePack(number uint64) error {
	tx.batch.Delete(makePackKey(prefixPackHold, number))
	usage, err := tx.openPackUsage(number)
	if err != nil || usage == nil {
		return err
	}
	usage.IsOpen = false
	return tx.dropPackIfUnused(usage)
}

func (tx *transaction) dropPackIfUnused(usage *PackUsage) error {
	if usage.IsOpen || usage.ReferenceCount > 0 {
		return nil
	}
	layout, err := getLayout(tx.batch, usage.Number)
	if err != nil {
		return err
	}
	tx.removeLayout(layout)
	tx.setValue(makePackKey(prefixDroppedPack, usage.Number), layout)
	if err := tx.removePackUsage(usage); err != nil {
		return err
	}
	return errors.Join(tx.deleteRow(makePackKey(prefixUncheckedPack, usage.Number)), tx.deleteRow(MakeManifestBodyKey(usage.Number)))
}

// RemovePacks removes dropped packs from the table. It has no result.
type RemovePacks struct {
	Numbers []uint64
}

func (c *RemovePacks) apply(tx *transaction) (any, error) {
	for _, number := range c.Numbers {
		tx.batch.Delete(makePackKey(prefixDroppedPack, number))
	}
	return nil, nil
}
