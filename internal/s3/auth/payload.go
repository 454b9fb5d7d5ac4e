package auth

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"io"
	"strconv"
	"strings"

	"github.com/epochstore/epochstore/internal/s3/s3error"
)

// The values of x-amz-content-sha256 other than a digest.
const (
	unsignedPayload           = "UNSIGNED-PAYLOAD"
	unsignedChunksWithTrailer = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
	signedChunks              = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
	signedChunksWithTrailer   = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"
)

// Payload reads a request body, removes its aws-chunked framing and verifies
// its signatures. What it returns is authentic only once Read has returned io.EOF.
type Payload struct {
	// Size is the declared length of the decoded body, or -1 if there is none.
	Size int64

	source         io.Reader
	chunks         *chunkReader
	hash           hash.Hash
	isHashed       bool // x-amz-content-sha256 is a digest.
	expectedDigest [sha256.Size]byte
	actualDigest   [sha256.Size]byte
}

// Reset prepares p to read body, whose length on the wire is contentLength, or
// -1 if unknown. A Payload can be reused, which saves its allocations.
func (p *Payload) Reset(request *Request, identity *Identity, body io.Reader, contentLength int64) error {
	*p = Payload{Size: contentLength, source: body, hash: p.hash}
	switch form := request.Headers.Get(payloadHashHeader); form {
	case unsignedChunksWithTrailer:
		return p.startChunks(request, nil, true)
	case signedChunks, signedChunksWithTrailer:
		if identity.key == nil {
			return s3error.New(s3error.InvalidRequest, "%s requires a request signed with %s.", form, algorithmV4)
		}
		return p.startChunks(request, identity, form == signedChunksWithTrailer)
	case "", unsignedPayload:
	default:
		if err := p.startHash(form); err != nil {
			return err
		}
	}
	if strings.Contains(request.Headers.Get("content-encoding"), "aws-chunked") {
		// Carrying on would store the framing as content.
		return s3error.New(s3error.InvalidRequest, "Content-Encoding aws-chunked requires a STREAMING-* value of %s.", payloadHashHeader)
	}
	return nil
}

func (p *Payload) startHash(digest string) error {
	var text [2 * sha256.Size]byte
	copy(text[:], digest)
	if _, err := hex.Decode(p.expectedDigest[:], text[:]); err != nil || len(digest) != len(text) {
		return s3error.New(s3error.InvalidArgument, "%s %q is not a SHA-256 digest, %s or a supported STREAMING-* value.",
			payloadHashHeader, digest, unsignedPayload)
	}
	if p.hash == nil {
		p.hash = sha256.New()
	}
	p.hash.Reset()
	p.isHashed = true
	return nil
}

func (p *Payload) startChunks(request *Request, signer *Identity, hasTrailer bool) error {
	p.Size = -1
	if text, found := request.Headers.Lookup("x-amz-decoded-content-length"); found {
		size, err := strconv.ParseUint(text, 10, 63)
		if err != nil {
			return s3error.New(s3error.InvalidArgument, "x-amz-decoded-content-length %q is not a length.", text)
		}
		p.Size = int64(size)
	}
	p.chunks = newChunkReader(p.source, signer, hasTrailer)
	p.source = p.chunks
	return nil
}

func (p *Payload) Read(buffer []byte) (int, error) {
	count, err := p.source.Read(buffer)
	if !p.isHashed {
		return count, err
	}
	p.hash.Write(buffer[:count])
	if err == io.EOF && !bytes.Equal(p.hash.Sum(p.actualDigest[:0]), p.expectedDigest[:]) {
		return 0, s3error.New(s3error.ContentSHA256Mismatch, "%s is %x, but the SHA-256 of the body is %x.",
			payloadHashHeader, p.expectedDigest, p.actualDigest)
	}
	return count, err
}

// GetTrailers returns the trailing headers once Read has returned io.EOF.
func (p *Payload) GetTrailers() Fields {
	if p.chunks == nil {
		return nil
	}
	return p.chunks.trailers
}

// Release drops the references to the last request.
func (p *Payload) Release() { *p = Payload{hash: p.hash} }
