// Package customerkey encrypts bodies and checksums with a key that the client sends in each request (SSE-C).
//
// HKDF-SHA-256 derives every key from the customer's key and the salt of an object.Envelope. A body, or each part
// of one, is a DARE 2.0 stream of minio/sio. A checksum is sealed with AES-256-GCM, because it would confirm a guess of the body.
package customerkey

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"

	"github.com/epochstore/epochstore/internal/object"
)

// Size is the length of a customer's key in bytes.
const Size = 32

// Key is a customer's key.
type Key struct{ secret [Size]byte }

// NewKey returns the Key with the given bytes.
func NewKey(secret [Size]byte) *Key { return &Key{secret} }

// IsEqual reports whether both keys are nil or have the same bytes.
func (k *Key) IsEqual(other *Key) bool {
	if k == nil || other == nil {
		return k == other
	}
	return subtle.ConstantTimeCompare(k.secret[:], other.secret[:]) == 1
}

// ContentKey encrypts one content or one multipart upload. A nil ContentKey belongs to content without an envelope.
type ContentKey struct {
	envelope        object.Envelope
	pseudorandomKey []byte
	checksumCipher  cipher.AEAD // Set by getChecksumCipher.
}

// GenerateContentKey returns the key of new content. It returns nil if k is nil.
func (k *Key) GenerateContentKey() *ContentKey {
	if k == nil {
		return nil
	}
	var envelope object.Envelope
	_, _ = rand.Read(envelope.Salt[:]) // It never fails.
	return k.deriveContentKey(envelope)
}

// OpenEnvelope returns the key of existing content, or false if another customer's key has encrypted it.
func (k *Key) OpenEnvelope(envelope *object.Envelope) (_ *ContentKey, isMatch bool) {
	derived := k.deriveContentKey(*envelope)
	if subtle.ConstantTimeCompare(derived.envelope.Verifier[:], envelope.Verifier[:]) != 1 {
		return nil, false
	}
	return derived, true
}

func (k *Key) deriveContentKey(envelope object.Envelope) *ContentKey {
	derived := &ContentKey{envelope: envelope, pseudorandomKey: requireSuccess(hkdf.Extract(sha256.New, k.secret[:], envelope.Salt[:]))}
	copy(derived.envelope.Verifier[:], derived.deriveKey("verifier"))
	return derived
}

// deriveKey returns the key for purpose, which is part of the storage format.
func (k *ContentKey) deriveKey(purpose string) []byte {
	return requireSuccess(hkdf.Expand(sha256.New, k.pseudorandomKey, "epochstore SSE-C "+purpose, Size))
}

// requireSuccess takes the results of a constructor that fails only for an invalid key length or configuration. Those are constant.
func requireSuccess[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// GetEnvelope returns the envelope to store with the content, or nil if k is nil.
func (k *ContentKey) GetEnvelope() *object.Envelope {
	if k == nil {
		return nil
	}
	return new(k.envelope)
}

func (k *ContentKey) getChecksumCipher() cipher.AEAD {
	if k.checksumCipher == nil {
		k.checksumCipher = requireSuccess(cipher.NewGCMWithRandomNonce(requireSuccess(aes.NewCipher(k.deriveKey("checksum")))))
	}
	return k.checksumCipher
}

// SealDigest returns the stored form of the digest of a checksum. k may be nil, and digest empty.
func (k *ContentKey) SealDigest(digest []byte) []byte {
	if k == nil || len(digest) == 0 {
		return digest
	}
	return k.getChecksumCipher().Seal(nil, nil, digest, nil)
}

// OpenDigest is the inverse of SealDigest.
func (k *ContentKey) OpenDigest(stored []byte) ([]byte, error) {
	if k == nil || len(stored) == 0 {
		return stored, nil
	}
	digest, err := k.getChecksumCipher().Open(nil, nil, stored, nil)
	if err != nil {
		return nil, fmt.Errorf("decrypt a stored checksum of %d bytes: %w", len(stored), err)
	}
	return digest, nil
}

// DescribePlaintext returns record with the sizes and the checksums that users see. The result does not locate the stored bytes. k may be nil.
func (k *ContentKey) DescribePlaintext(record *object.Record) (_ *object.Record, err error) {
	if k == nil {
		return record, nil
	}
	described := *record
	content := &described.Content
	content.Size, content.Envelope, content.Parts = content.GetPlaintextSize(), nil, make([]object.Part, len(content.Parts))
	for index, part := range record.Content.Parts {
		part.Size = k.envelope.GetPlaintextSize(part.Size)
		if part.Checksum, err = k.OpenDigest(part.Checksum); err != nil {
			return nil, err
		}
		content.Parts[index] = part
	}
	content.Checksum.Digest, err = k.OpenDigest(content.Checksum.Digest)
	return &described, err
}
