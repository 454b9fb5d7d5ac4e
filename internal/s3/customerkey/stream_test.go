package customerkey

import (
	"bytes"
	"crypto/rand"
	"io"
	"testing"
	"testing/iotest"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/object"
)

// encryptParts returns the content, the plaintext and the stored bytes of an upload with parts of the given sizes.
func encryptParts(key *ContentKey, sizes ...int64) (content *object.Content, plaintext, stored []byte) {
	content = &object.Content{Envelope: key.GetEnvelope()}
	for index, size := range sizes {
		data, number := make([]byte, size), uint16(2*index+1)
		_, _ = rand.Read(data)
		encrypted := requireSuccess(io.ReadAll(key.EncryptStream(bytes.NewReader(data), number)))
		content.Parts = append(content.Parts, object.Part{Number: number, Size: int64(len(encrypted))})
		plaintext, stored = append(plaintext, data...), append(stored, encrypted...)
	}
	content.Size = int64(len(stored))
	return content, plaintext, stored
}

func TestEveryRangeDecryptsFromItsOwnPackages(t *testing.T) {
	// Each drawn value is near a boundary between packages.
	sizeGenerator := rapid.Custom(func(t *rapid.T) int64 {
		return max(0, rapid.Int64Range(0, 3).Draw(t, "packageCount")*packagePayloadSize+rapid.Int64Range(-2, 2).Draw(t, "remainder"))
	})
	rapid.Check(t, func(t *rapid.T) {
		key := NewKey([Size]byte{1}).GenerateContentKey()
		content, plaintext, stored := encryptParts(key, rapid.SliceOfN(sizeGenerator, 1, 4).Draw(t, "sizes")...)
		size := content.GetPlaintextSize()
		if size != int64(len(plaintext)) {
			t.Fatalf("GetPlaintextSize returned %d, expected %d", size, len(plaintext))
		}
		offset := min(size, sizeGenerator.Draw(t, "offset"))
		length := min(size-offset, 3*sizeGenerator.Draw(t, "length"))
		located := LocateRange(content, offset, length)
		if limit := object.GetCiphertextSize(length) + 3*packagePayloadSize; located.StoredLength > limit {
			t.Fatalf("StoredLength is %d, expected at most %d", located.StoredLength, limit)
		}
		actual, err := io.ReadAll(key.DecryptRange(iotest.HalfReader(bytes.NewReader(stored[located.StoredOffset:][:located.StoredLength])), located))
		if err != nil || !bytes.Equal(actual, plaintext[offset:][:length]) {
			t.Fatalf("the range gave %d bytes and error %v, expected its %d bytes of plaintext", len(actual), err, length)
		}
	})
}

func TestDamagedCiphertextIsAnError(t *testing.T) {
	key := NewKey([Size]byte{1}).GenerateContentKey()
	content, plaintext, stored := encryptParts(key, 2*packagePayloadSize, 2*packagePayloadSize)
	half, flipped := len(stored)/2, bytes.Clone(stored)
	flipped[half+100] ^= 1
	for name, damaged := range map[string][]byte{
		"flipped bit": flipped, "exchanged parts": append(bytes.Clone(stored[half:]), stored[:half]...),
		"missing part": stored[:half], "missing package": stored[:half+half/2], "missing byte": stored[:len(stored)-1],
	} {
		actual, err := io.ReadAll(key.DecryptRange(bytes.NewReader(damaged), LocateRange(content, 0, int64(len(plaintext)))))
		if err == nil || !bytes.HasPrefix(plaintext, actual) {
			t.Errorf("%s: read %d bytes with error %v, expected a prefix of the plaintext and an error", name, len(actual), err)
		}
	}
}

func TestOnlyTheSameKeyOpensAnEnvelope(t *testing.T) {
	created := NewKey([Size]byte{1}).GenerateContentKey()
	if _, isMatch := NewKey([Size]byte{2}).OpenEnvelope(created.GetEnvelope()); isMatch {
		t.Fatal("another key has opened the envelope")
	}
	opened, isMatch := NewKey([Size]byte{1}).OpenEnvelope(created.GetEnvelope())
	if !isMatch {
		t.Fatal("the same key has not opened the envelope")
	}
	expected := []byte("digest")
	sealed := created.SealDigest(expected)
	if actual, err := opened.OpenDigest(sealed); err != nil || !bytes.Equal(actual, expected) || bytes.Contains(sealed, expected) {
		t.Fatalf("the sealed digest %q opened as %q with error %v, expected %q", sealed, actual, err, expected)
	}
}
