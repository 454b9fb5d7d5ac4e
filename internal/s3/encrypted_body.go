package s3

import (
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"hash"
	"io"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/customerkey"
)

// decryptionBufferSize holds one DARE package, which is then decrypted without a further copy.
const decryptionBufferSize = 64 << 10

// encryptBody returns the stored form of body, which is body itself if key is nil. partNumber is 0 outside a multipart upload.
func encryptBody(body gateway.Body, key *customerkey.ContentKey, partNumber uint16) gateway.Body {
	if key == nil {
		return body
	}
	reader := &encryptingReader{plaintext: body.Reader, ciphertext: key.EncryptStream(body.Reader, partNumber), key: key, md5: md5.New()}
	if plaintext, isUpload := body.Reader.(*bodyReader); isUpload && plaintext.expectedMD5 == nil {
		reader.md5, plaintext.md5 = plaintext.md5, nil // Nothing needs the plaintext's MD5.
	}
	if body.Size != gateway.UnknownSize {
		body.Size = object.GetCiphertextSize(body.Size)
	}
	body.Reader, body.IsEncrypted = reader, true
	return body
}

// encryptingReader is the gateway.BodyReader of an encrypted body. Its MD5 is that of
// the ciphertext, so the ETag reveals nothing, and a restoration without the key keeps it.
type encryptingReader struct {
	plaintext  gateway.BodyReader
	ciphertext io.Reader
	key        *customerkey.ContentKey
	md5        hash.Hash
}

func (e *encryptingReader) Read(buffer []byte) (int, error) {
	count, err := e.ciphertext.Read(buffer)
	e.md5.Write(buffer[:count])
	return count, err
}

// Finish implements gateway.BodyReader.
func (e *encryptingReader) Finish() (gateway.Digests, error) {
	// At io.EOF, the stream returns its buffer to a pool.
	if count, err := e.ciphertext.Read(make([]byte, 1)); count > 0 {
		return gateway.Digests{}, errors.New("the ciphertext exceeds its computed size")
	} else if err != nil && err != io.EOF {
		return gateway.Digests{}, err
	}
	digests, err := e.plaintext.Finish()
	digests.MD5, digests.Checksum.Digest = [md5.Size]byte(e.md5.Sum(nil)), e.key.SealDigest(digests.Checksum.Digest)
	return digests, err
}

// readSmallPlaintext is Object.GetSmallRange for the plaintext of stored. key may be nil.
func readSmallPlaintext(stored *gateway.Object, key *customerkey.ContentKey, selected byteRange) (data []byte, isSmall bool, err error) {
	if key == nil {
		data, isSmall = stored.GetSmallRange(selected.offset, selected.length)
		return data, isSmall, nil
	}
	if data, isSmall = stored.GetSmallRange(0, stored.Record.Content.Size); !isSmall {
		return nil, false, nil
	}
	if data, err = key.DecryptBody(data); err != nil {
		return nil, false, fmt.Errorf("decrypt the body of version %s: %w", stored.Record.Content.Version, err)
	}
	return data[selected.offset:][:selected.length], true, nil
}

// openPlaintext is Object.OpenRange for the plaintext of stored. key may be nil.
func openPlaintext(ctx context.Context, stored *gateway.Object, key *customerkey.ContentKey, selected byteRange) (io.ReadCloser, error) {
	if key == nil {
		return stored.OpenRange(ctx, selected.offset, selected.length)
	}
	located := customerkey.LocateRange(&stored.Record.Content, selected.offset, selected.length)
	source, err := stored.OpenRange(ctx, located.StoredOffset, located.StoredLength)
	if err != nil {
		return nil, err
	}
	reader := decryptingReader{Reader: key.DecryptRange(source, located), Closer: source}
	if tolerant, isTolerant := source.(gateway.StallTolerantReader); isTolerant {
		return &stallTolerantDecrypter{reader, tolerant, key, located}, nil
	}
	return &reader, nil
}

type decryptingReader struct {
	io.Reader
	io.Closer
}

// WriteTo implements io.WriterTo.
func (d *decryptingReader) WriteTo(target io.Writer) (int64, error) {
	return copyPlaintext(target, d.Reader)
}

func copyPlaintext(target io.Writer, plaintext io.Reader) (int64, error) {
	return io.CopyBuffer(struct{ io.Writer }{target}, plaintext, make([]byte, decryptionBufferSize)) // A ReadFrom would use a smaller buffer.
}

// stallTolerantDecrypter is a decryptingReader whose source is a gateway.StallTolerantReader.
type stallTolerantDecrypter struct {
	decryptingReader
	source  gateway.StallTolerantReader
	key     *customerkey.ContentKey
	located customerkey.Range
}

// CopyTo implements gateway.StallTolerantReader. The pipe has no buffer, so a stall of target blocks the source's write.
func (d *stallTolerantDecrypter) CopyTo(target io.Writer, stallTimeout time.Duration) (int64, error) {
	ciphertext, writer := io.Pipe()
	var producer sync.WaitGroup
	producer.Go(func() {
		_, err := d.source.CopyTo(writer, stallTimeout)
		writer.CloseWithError(err)
	})
	defer producer.Wait()
	defer ciphertext.Close()
	return copyPlaintext(target, d.key.DecryptRange(ciphertext, d.located))
}
