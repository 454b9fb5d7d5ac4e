package shard

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:ignore BodyCheck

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
	Unreadable           []BodyKey
	Next                 BodyKey // Nil at the end of the shard.
}

// CheckBodies reads, verifies and repairs the next bodies in this replica's log. from is nil at first.
// Packs are common to all replicas, so it reads packed bodies only if includesPacked is set.
func (s *Shard) CheckBodies(ctx context.Context, from BodyKey, includesPacked bool) (check BodyCheck, err error) {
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

// FindBodyOwners returns the keys of the visible records whose content includes one of bodies.
// Only a record names its blobs, so a chunk among bodies makes it read every record.
func (s *Shard) FindBodyOwners(ctx context.Context, bodies []BodyKey) (owners []object.Key, err error) {
	blobs := map[object.BlobID]bool{}
	for _, rowKey := range bodies {
		if blob, isChunk := rowKey.GetBlob(); isChunk {
			blobs[blob] = true
		} else if rowKey[0] == prefixRecord {
			record, err := s.GetRecord(decodeRecordKey(rowKey))
			if err != nil {
				return nil, err
			}
			if record != nil && record.IsVisible() {
				owners = append(owners, decodeRecordKey(rowKey))
			}
		}
	}
	if len(blobs) > 0 {
		err = s.ScanRecords(object.Key{}, func(key object.Key, record *object.Record) bool {
			if record.IsVisible() && slices.ContainsFunc(record.Content.Parts, func(part object.Part) bool { return blobs[part.Blob] }) {
				owners = append(owners, key)
			}
			return ctx.Err() == nil
		})
	}
	if err == nil {
		err = ctx.Err()
	}
	return owners, err
}
