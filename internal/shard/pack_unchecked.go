package shard

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:vartuple CommitUncheckedPack MarkPackChecked

// checkStepLength is the number of rows that CheckPackedBodies handles in one scheduler slice.
const checkStepLength = 128

// CommitUncheckedPack is CommitPack for a pack that the other cluster has encoded. No node of this cluster
// has seen its bodies, so it is listed as unchecked until MarkPackChecked, or until it is dropped.
type CommitUncheckedPack struct {
	Pack CommitPack
}

// GetClusterVersion implements release.VersionedCommand.
func (*CommitUncheckedPack) GetClusterVersion() release.ClusterVersion {
	return release.VersionSettledKeys
}

func (c *CommitUncheckedPack) apply(tx *transaction) (any, error) {
	number := c.Pack.Layout.ID.Number
	isReserved, err := tx.isReserved(number)
	if err != nil {
		return nil, err
	}
	if isReserved {
		tx.batch.Set(makePackKey(prefixUncheckedPack, number), nil, rowstore.Body{})
	}
	return c.Pack.apply(tx)
}

// MarkPackChecked removes a pack from the list of unchecked ones. It has no result.
type MarkPackChecked struct {
	Number uint64
}

// GetClusterVersion implements release.VersionedCommand.
func (*MarkPackChecked) GetClusterVersion() release.ClusterVersion { return release.VersionSettledKeys }

func (c *MarkPackChecked) apply(tx *transaction) (any, error) {
	return nil, tx.deleteRow(makePackKey(prefixUncheckedPack, c.Number))
}

// ListUncheckedPacks returns the numbers of the packs that await MarkPackChecked, in ascending order.
func (s *Shard) ListUncheckedPacks() ([]uint64, error) {
	return s.listPackNumbers([]byte{prefixUncheckedPack}, []byte{prefixUncheckedPack + 1}, math.MaxInt)
}

// CheckPackedBodies fails with pack.ErrBodyCorrupt unless data, the bytes of a pack, holds an intact manifest
// and the body of each row that the manifest lists and that refers to the pack. runSlice paces the work.
func (s *Shard) CheckPackedBodies(ctx context.Context, usage *PackUsage, data []byte, runSlice func(context.Context, func() error) error) error {
	keys, err := s.ReadManifest(ctx, usage)
	if err != nil && !errors.Is(err, ErrManifestLost) {
		return err
	}
	slices.SortFunc(keys, func(x, y BodyKey) int { return bytes.Compare(x, y) })
	// A key that is listed twice has one row, whose extent can be decrypted only once.
	keys = slices.CompactFunc(keys, func(x, y BodyKey) bool { return bytes.Equal(x, y) })
	for step := range slices.Chunk(keys, checkStepLength) {
		err := runSlice(ctx, func() error {
			bodies, err := s.FindPackedBodies(usage.Number, step)
			for index := 0; index < len(bodies) && err == nil; index++ {
				err = checkExtent(bodies[index].Body.Packed, data)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func checkExtent(extent pack.Extent, data []byte) error {
	if int64(extent.Offset)+int64(extent.Length) > int64(len(data)) {
		return fmt.Errorf("%d bytes at offset %d are outside pack %d: %w", extent.Length, extent.Offset, extent.Pack, pack.ErrBodyCorrupt)
	}
	return extent.Decrypt(data[extent.Offset:][:extent.Length])
}
