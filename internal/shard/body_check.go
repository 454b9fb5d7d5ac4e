package shard

import (
	"context"
	"errors"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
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
	Unreadable           []BodyKey
	Next                 BodyKey // Nil at the end of the shard.
}

// CheckBodies reads, verifies and repairs the next bodies in this replica's log. from is nil at first.
// Packs are common to all replicas, so it reads packed bodies only if includesPacked is set.
func (s *Shard) CheckBodies(ctx context.Context, from BodyKey, includesPacked bool) (check BodyCheck, err error) {
	var stored []StoredBody
	if stored, check.Next, err = s.listBodies(from, maxCheckedRows, func(body rowstore.Body) bool {
		return body.IsInLog() || (includesPacked && body.IsPacked())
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
	RetainedEpoch object.Epoch // Of a retained copy's superseded change, or of a held copy; zero for a visible record.
}

// FindBodyOwners returns the owners of the contents that include one of bodies.
// Only a record names its blobs, so a chunk among bodies makes it read every record.
func (s *Shard) FindBodyOwners(ctx context.Context, bodies []BodyKey) (owners []BodyOwner, _ error) {
	blobs := map[object.BlobID]bool{}
	addRetainedCopies := func(rowKey []byte, content *retainedContent) {
		for _, retained := range content.Copies {
			owners = append(owners, BodyOwner{decodeRetainedKey(rowKey), retained.Epoch})
		}
		if held := content.Held; held != nil && content.findCopy(held.Epoch) == nil {
			owners = append(owners, BodyOwner{decodeRetainedKey(rowKey), held.Epoch})
		}
	}
	for _, rowKey := range bodies {
		switch blob, isChunk := rowKey.GetBlob(); {
		case isChunk:
			blobs[blob] = true
		case rowKey[0] == prefixRecord:
			record, err := s.GetRecord(decodeRecordKey(rowKey))
			if err != nil {
				return nil, err
			}
			if record != nil && record.IsVisible() {
				owners = append(owners, BodyOwner{Key: decodeRecordKey(rowKey)})
			}
		case rowKey[0] == prefixRetained:
			var content retainedContent
			if _, err := getValue(s.table.Load(), rowKey, &content); err != nil {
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
	retainedError := scanValues(s.table.Load(), []byte{prefixRetained}, []byte{prefixRetained + 1}, func(rowKey []byte, content *retainedContent) bool {
		if hasBlob(content.getRecord()) {
			addRetainedCopies(rowKey, content)
		}
		return ctx.Err() == nil
	})
	return owners, errors.Join(recordError, retainedError, ctx.Err())
}
