package shard

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/shard/packtable"
	"github.com/epochstore/epochstore/internal/shard/rowcodec"
	"github.com/epochstore/epochstore/internal/shard/rowkey"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:ignore BodyCheck BodyOwner

// These end one call of CheckBodies. An unreadable body can cost a timeout.
const (
	maxCheckedRows      = 4096
	maxCheckedBytes     = 16 << 20
	maxUnreadableBodies = 4
)

// BodyCheck is the result of CheckBodies.
type BodyCheck struct {
	BodyCount, ByteCount int64
	RepairedCount        int64
	Unreadable           []rowkey.Body
	Next                 rowkey.Body // Nil at the end of the shard.
}

// CheckBodies reads, verifies and repairs the next bodies in this replica's log. from is nil at first.
// Packs are common to all replicas, so it reads packed bodies only if includesPacked is set.
func (s *Shard) CheckBodies(ctx context.Context, from rowkey.Body, includesPacked bool) (check BodyCheck, err error) {
	var stored []StoredBody
	if stored, check.Next, err = s.listBodies(from, maxCheckedRows, func(body rowstore.Body) bool {
		return body.IsInLog() || includesPacked && body.IsPacked()
	}); err != nil {
		return check, err
	}
	var bodies []rowstore.Body
	for byteCount := 0; len(bodies) < len(stored) && byteCount < maxCheckedBytes; {
		body := stored[len(bodies)].Body
		bodies, byteCount = append(bodies, body), byteCount+int(body.GetLength())
	}
	for index, content := range s.readBodies(ctx, bodies) {
		if len(check.Unreadable) == maxUnreadableBodies {
			break
		}
		check.BodyCount, check.ByteCount = check.BodyCount+1, check.ByteCount+int64(bodies[index].GetLength())
		if content != nil {
			continue
		}
		if contents, err := s.ReadStoredBodies(ctx, stored[index:index+1]); err != nil {
			check.Unreadable = append(check.Unreadable, stored[index].Key)
		} else if contents[0] != nil && bodies[index].IsInLog() {
			check.RepairedCount++
		}
	}
	if int(check.BodyCount) < len(stored) {
		check.Next = stored[check.BodyCount].Key
	}
	return check, ctx.Err()
}

// BodyOwner is a visible record, or a retained copy of one.
type BodyOwner struct {
	Key           object.Key
	RetainedEpoch object.Epoch // Of a retained copy's superseded change; zero for a visible record.
}

// FindBodyOwners returns the owners of the contents that include one of bodies.
// Only a record names its blobs, so a chunk among bodies makes it read every record.
func (s *Shard) FindBodyOwners(ctx context.Context, bodies []rowkey.Body) (owners []BodyOwner, _ error) {
	blobs := map[object.BlobID]bool{}
	addRetainedCopies := func(rowKey []byte, content *retainedContent) {
		for _, retained := range content.Copies {
			owners = append(owners, BodyOwner{rowkey.DecodeRetained(rowKey), retained.Epoch})
		}
	}
	for _, rowKey := range bodies {
		switch blob, isChunk := rowKey.GetBlob(); {
		case isChunk:
			blobs[blob] = true
		case rowKey[0] == rowkey.PrefixRecord:
			record, err := s.GetRecord(rowkey.DecodeObject(rowKey))
			if err != nil {
				return nil, err
			}
			if record != nil && record.IsVisible() {
				owners = append(owners, BodyOwner{Key: rowkey.DecodeObject(rowKey)})
			}
		case rowKey[0] == rowkey.PrefixRetained:
			var content retainedContent
			if _, err := rowcodec.GetValue(s.table.Load(), rowKey, &content); err != nil {
				return nil, err
			}
			addRetainedCopies(rowKey, &content)
		}
	}
	if len(blobs) == 0 {
		return owners, nil
	}
	hasBlob := func(record *object.Record) bool {
		return slices.ContainsFunc(record.Content.Parts, func(part object.Part) bool { return blobs[part.Blob] })
	}
	recordError := s.ScanRecords(object.Key{}, func(key object.Key, record *object.Record) bool {
		if record.IsVisible() && hasBlob(record) {
			owners = append(owners, BodyOwner{Key: key})
		}
		return ctx.Err() == nil
	})
	retainedError := rowcodec.ScanValues(s.table.Load(), []byte{rowkey.PrefixRetained}, []byte{rowkey.PrefixRetained + 1}, func(rowKey []byte, content *retainedContent) bool {
		if hasBlob(&content.Copies[0].Record) {
			addRetainedCopies(rowKey, content)
		}
		return ctx.Err() == nil
	})
	return owners, errors.Join(recordError, retainedError, ctx.Err())
}

// checkStepLength is the number of bodies that CheckPackedBodies looks up in one slice.
const checkStepLength = 64

// CheckPackedBodies verifies the manifest of a pack and the live bodies that it lists against data, the
// pack's bytes, which it overwrites. It fails with pack.ErrBodyCorrupt if one does not match its checksum.
func (s *Shard) CheckPackedBodies(ctx context.Context, usage *packtable.Usage, data []byte, runSlice func(context.Context, func() error) error) error {
	keys, err := s.ReadManifest(ctx, usage)
	if errors.Is(err, packtable.ErrManifestLost) {
		return fmt.Errorf("%w: %w", pack.ErrBodyCorrupt, err)
	}
	slices.SortFunc(keys, func(x, y rowkey.Body) int { return bytes.Compare(x, y) })
	keys = slices.CompactFunc(keys, func(x, y rowkey.Body) bool { return bytes.Equal(x, y) })
	for start := 0; start < len(keys) && err == nil; start += checkStepLength {
		err = runSlice(ctx, func() error {
			bodies, err := s.FindPackedBodies(usage.Number, keys[start:min(start+checkStepLength, len(keys))])
			for _, body := range bodies {
				err = cmp.Or(err, body.Body.Packed.VerifyInPack(data))
			}
			return err
		})
	}
	return err
}
