package customerkey

import (
	"errors"
	"fmt"
	"io"
	"strconv"

	"github.com/minio/sio"

	"github.com/epochstore/epochstore/internal/object"
)

// packagePayloadSize is the plaintext in each DARE package but the last of a stream.
const packagePayloadSize = 64 << 10

// makeStreamConfig gives each part number its own key, so that parts cannot be exchanged. The number is 0 outside a multipart upload.
func (k *ContentKey) makeStreamConfig(partNumber uint16, firstPackage int64) sio.Config {
	return sio.Config{
		MinVersion: sio.Version20, MaxVersion: sio.Version20, CipherSuites: []byte{sio.AES_GCM},
		Key: k.deriveKey("part " + strconv.Itoa(int(partNumber))), SequenceNumber: uint32(firstPackage),
	}
}

// EncryptStream returns the stored form of a body or a part. It takes io.ErrUnexpectedEOF from plaintext for io.EOF.
func (k *ContentKey) EncryptStream(plaintext io.Reader, partNumber uint16) io.Reader {
	return requireSuccess(sio.EncryptReader(plaintext, k.makeStreamConfig(partNumber, 0)))
}

// DecryptBody returns the plaintext of a whole body that is not a multipart upload.
func (k *ContentKey) DecryptBody(stored []byte) ([]byte, error) {
	return sio.DecryptBuffer(make([]byte, 0, len(stored)), stored, k.makeStreamConfig(0, 0))
}

// Range is a range of plaintext, and the whole packages that hold it.
type Range struct {
	StoredOffset, StoredLength int64
	spans                      []span
}

// span is the intersection of a Range with one stream.
type span struct {
	partNumber     uint16
	offset, length int64 // In the stream's plaintext.
	storedLength   int64
}

// LocateRange returns the Range of length bytes from offset in the plaintext of content, which has an envelope.
func LocateRange(content *object.Content, offset, length int64) (located Range) {
	for _, part := range content.ListStreams() {
		size := content.Envelope.GetPlaintextSize(part.Size)
		if length == 0 {
			break
		}
		if offset >= size { // Only before the first span, or for an empty last part.
			offset, located.StoredOffset = offset-size, located.StoredOffset+part.Size
			continue
		}
		spanLength := min(length, size-offset)
		storedStart := object.GetCiphertextSize(offset - offset%packagePayloadSize)
		storedEnd := min(part.Size, object.GetCiphertextSize((offset+spanLength+packagePayloadSize-1)/packagePayloadSize*packagePayloadSize))
		located.spans = append(located.spans, span{part.Number, offset, spanLength, storedEnd - storedStart})
		located.StoredOffset, located.StoredLength = located.StoredOffset+storedStart, located.StoredLength+storedEnd-storedStart
		offset, length = 0, length-spanLength
	}
	return located
}

// DecryptRange returns the plaintext of located, given its stored bytes. It returns no byte of a package that is not authentic.
func (k *ContentKey) DecryptRange(stored io.Reader, located Range) io.Reader {
	return &rangeDecrypter{key: k, stored: stored, spans: located.spans}
}

type rangeDecrypter struct {
	key     *ContentKey
	stored  io.Reader
	spans   []span           // Those after the current one.
	current io.LimitedReader // The unread plaintext of the current span.
}

// Read implements io.Reader.
func (d *rangeDecrypter) Read(buffer []byte) (count int, err error) {
	if d.current.N == 0 {
		if len(d.spans) == 0 {
			return 0, io.EOF
		}
		err = d.openNextSpan()
	}
	if err == nil {
		count, err = d.current.Read(buffer)
	}
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF // current stops before the end of a complete stream.
	}
	if err != nil {
		return count, fmt.Errorf("decrypt the stored body: %w", err)
	}
	return count, nil
}

func (d *rangeDecrypter) openNextSpan() error {
	next := d.spans[0]
	config := d.key.makeStreamConfig(next.partNumber, next.offset/packagePayloadSize)
	d.spans, d.current = d.spans[1:], io.LimitedReader{R: requireSuccess(sio.DecryptReader(io.LimitReader(d.stored, next.storedLength), config)), N: next.length}
	_, err := io.CopyN(io.Discard, d.current.R, next.offset%packagePayloadSize)
	return err
}
