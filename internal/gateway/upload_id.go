package gateway

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"

	"github.com/epochstore/epochstore/internal/object"
)

// An upload ID has 48 bits of time, so that the uploads of a key list by start time, then initiatorMarker,
// 40 random bits and a 24-bit digest of its initiator. In an ID of release 1.1.0, all bits after the time are random.
const (
	initiatorMarker       = 0xe503
	markerOffset          = 6
	randomOffset          = 8
	initiatorDigestOffset = 13
)

func generateUploadID(createdAt int64, initiator object.UserID) (id object.UploadID) {
	binary.BigEndian.PutUint64(id[:], uint64(createdAt)<<16|initiatorMarker)
	_, _ = rand.Read(id[randomOffset:initiatorDigestOffset]) // It never fails.
	return addInitiatorDigest(id, initiator)
}

func addInitiatorDigest(id object.UploadID, initiator object.UserID) object.UploadID {
	digest := sha256.Sum256(append(id[:initiatorDigestOffset:initiatorDigestOffset], initiator...))
	copy(id[initiatorDigestOffset:], digest[:])
	return id
}

// MayHaveInitiated reports whether user can have started the upload that produced content, whose owner may be another user.
func (b Bucket) MayHaveInitiated(user object.UserID, content *object.Content) bool {
	if id := *content.Upload; binary.BigEndian.Uint16(id[markerOffset:]) == initiatorMarker {
		return id == addInitiatorDigest(id, user)
	}
	return b.MayHaveWritten(user, content.Owner)
}
