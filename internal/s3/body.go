package s3

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"hash"
	"io"
	"strconv"

	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/auth"
	"github.com/epochstore/epochstore/internal/s3/s3error"
)

// prefetchedBodySize is how much of a body fasthttp reads before the handler runs.
const prefetchedBodySize = 8 << 10

// bodyReader reads a body, computes each of its digests once, and compares
// them with the client's. It implements gateway.BodyReader.
type bodyReader struct {
	source       io.Reader
	expectedSize int64 // Or gateway.UnknownSize.
	size         int64 // Read so far.
	isStarted    bool
	isAtEnd      bool

	md5               hash.Hash // Nil if unused.
	expectedMD5       []byte
	claim             checksumClaim
	checksum          hash.Hash // Of claim.algorithm, if any.
	digests           gateway.Digests
	checkHTTPTrailers func() error // Nil unless the body has HTTP chunking.

	// These are here only so that they are pooled.
	socket      socketReader
	payload     auth.Payload
	reusableMD5 hash.Hash
	probe       [1]byte
}

func (b *bodyReader) reset() {
	if b.reusableMD5 != nil {
		b.reusableMD5.Reset() // This ends its pipeline.
	}
	b.payload.Release()
	*b = bodyReader{payload: b.payload, reusableMD5: b.reusableMD5}
}

// openBody prepares r.body to read the HTTP body of the request.
func (r *request) openBody() error {
	b := &r.body
	if b.reusableMD5 == nil { // Only r.body is always reset, which a pipelinedHash needs.
		b.reusableMD5 = &pipelinedHash{Hash: md5.New()}
	}
	length := int64(r.http.Request.Header.ContentLength())
	if length < gateway.UnknownSize { // Neither Content-Length nor Transfer-Encoding.
		length = 0
	}
	b.socket = socketReader{stream: r.http.RequestBodyStream(), timeout: r.server.options.ClientTimeout}
	if length == gateway.UnknownSize || length > prefetchedBodySize {
		b.socket.connection = r.http.Conn()
	}
	if length == gateway.UnknownSize || length > bulkSliceSize {
		b.socket.throttle = r.server.throttle
	}
	if err := b.payload.Reset(&r.Request, &r.identity, &b.socket, length); err != nil {
		return err
	}
	// A signature can cover Content-Length, which Transfer-Encoding overrides. Some clients of aws-chunked send the decoded length in it.
	if declared, found := r.Headers.Lookup("content-length"); found && length == gateway.UnknownSize &&
		(b.payload.Size == gateway.UnknownSize || declared != strconv.FormatInt(b.payload.Size, 10)) {
		return s3error.New(s3error.InvalidRequest, "The request has both Content-Length and Transfer-Encoding.")
	}
	if length == gateway.UnknownSize {
		b.checkHTTPTrailers = r.checkHTTPTrailers
	}
	b.source, b.expectedSize = &b.payload, b.payload.Size
	return nil
}

// expectDigests makes Finish verify the digests that headers declare.
func (b *bodyReader) expectDigests(headers auth.Fields) (err error) {
	if text, found := headers.Lookup("content-md5"); found {
		if b.expectedMD5, err = base64.StdEncoding.DecodeString(text); err != nil || len(b.expectedMD5) != md5.Size {
			return s3error.New(s3error.InvalidDigest, "Content-MD5 %q is not the base64 form of 16 bytes.", text)
		}
		b.enableMD5()
	}
	b.claim, err = parseChecksumClaim(headers)
	return err
}

func (b *bodyReader) enableMD5() {
	if b.reusableMD5 == nil {
		b.reusableMD5 = md5.New()
	}
	b.md5 = b.reusableMD5
	b.md5.Reset()
}

// getContent returns b as the body of an object or a part.
func (b *bodyReader) getContent() (gateway.Body, error) {
	if b.expectedSize > gateway.MaxBodySize {
		return gateway.Body{}, gateway.ErrBodyTooLarge
	}
	b.enableMD5()
	return gateway.Body{Size: b.expectedSize, Reader: b}, nil
}

func (b *bodyReader) Read(buffer []byte) (int, error) {
	if b.isAtEnd {
		return 0, io.EOF
	}
	if !b.isStarted && b.claim.algorithm != nil {
		b.checksum = b.claim.algorithm.NewHash()
	}
	b.isStarted = true
	count, err := b.source.Read(buffer)
	b.size += int64(count)
	b.isAtEnd = err == io.EOF
	switch {
	case err == io.ErrUnexpectedEOF, b.isAtEnd && b.size < b.expectedSize: // A wrapped one is a failed read of a copy source.
		return 0, s3error.New(s3error.IncompleteBody, "The body ends early, after %d bytes.", b.size)
	case b.expectedSize != gateway.UnknownSize && b.size > b.expectedSize:
		return 0, s3error.New(s3error.IncompleteBody, "The body is longer than its declared %d bytes.", b.expectedSize)
	case err != nil && !b.isAtEnd:
		return 0, err // With no bytes, because io.ReadFull drops an error that comes with the last of them.
	}
	if b.md5 != nil {
		b.md5.Write(buffer[:count])
	}
	if b.checksum != nil {
		b.checksum.Write(buffer[:count])
	}
	return count, err
}

// Finish reads to the end of the source, which verifies its signatures, and
// then verifies the digests.
func (b *bodyReader) Finish() (gateway.Digests, error) {
	for !b.isAtEnd {
		if _, err := b.Read(b.probe[:]); err != nil && !b.isAtEnd {
			return gateway.Digests{}, err
		}
	}
	if b.checkHTTPTrailers != nil {
		if err := b.checkHTTPTrailers(); err != nil {
			return gateway.Digests{}, err
		}
	}
	if b.md5 != nil {
		if actual := b.md5.Sum(b.digests.MD5[:0]); b.expectedMD5 != nil && !bytes.Equal(actual, b.expectedMD5) {
			return gateway.Digests{}, newDigestError("Content-MD5", b.expectedMD5, actual)
		}
	}
	if err := b.claim.addTrailers(b.payload.GetTrailers()); err != nil {
		return gateway.Digests{}, err
	}
	if b.checksum != nil {
		b.digests.Checksum = object.Checksum{Algorithm: b.claim.algorithm.Name, Digest: b.checksum.Sum(nil)}
	}
	return b.digests, b.claim.verifyDigest(b.digests.Checksum.Digest)
}
