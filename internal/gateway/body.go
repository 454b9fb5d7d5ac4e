package gateway

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

// storedBody is a verified Body that a write can refer to: inline bytes, or a
// staged blob. A blob that no write refers to expires.
type storedBody struct {
	size    int64
	digests Digests

	inline []byte
	buffer *buffer           // Holds inline.
	packed *shard.PackedBody // A copy of inline in this node's cluster, if one was written.

	blob     object.BlobID
	stagedIn topology.Site // Zero for an inline body.
}

// storeBody consumes body. It keeps one of at most object.ChunkSize bytes in
// memory if allowsInline is set, and stages any other on the shard of key.
func (g *Gateway) storeBody(ctx context.Context, key object.Key, body Body, allowsInline bool) (stored storedBody, err error) {
	if body.Size > MaxBodySize {
		return stored, ErrBodyTooLarge
	}
	source := chunkSource{body: body}
	first, err := g.admission.allocateBuffer(ctx, source.getNextSize())
	if err != nil {
		return stored, err
	}
	chunk, err := source.readChunk(first)
	switch {
	case err != nil:
		g.admission.freeBuffer(first)
	case source.isComplete && allowsInline:
		stored.inline, stored.buffer = chunk, first
	default:
		_, _ = rand.Read(stored.blob[:]) // It never fails.
		stored.stagedIn, err = g.stageBlob(ctx, key, stored.blob, &source, first, chunk)
	}
	if stored.size = source.offset; err == nil {
		stored.digests, err = body.Reader.Finish()
	}
	if err != nil {
		g.releaseBody(&stored)
		g.discardBlob(ctx, key, &stored, err)
	}
	return stored, err
}

func (g *Gateway) releaseBody(stored *storedBody) {
	if stored.buffer != nil {
		g.admission.freeBuffer(stored.buffer)
		stored.buffer, stored.inline = nil, nil
	}
}

// chunkSource splits a Body into chunks.
type chunkSource struct {
	body       Body
	offset     int64
	isComplete bool
	readTime   time.Duration // Of the last chunk.
}

// getNextSize returns an upper bound of the size of the next chunk.
func (s *chunkSource) getNextSize() int { return s.getRemainingSize(object.ChunkSize) }

// getRemainingSize returns an upper bound of the unread bytes, or limit if that is less.
func (s *chunkSource) getRemainingSize(limit int) int {
	switch {
	case s.isComplete:
		return 0
	case s.body.Size == UnknownSize:
		return limit
	}
	return int(min(s.body.Size-s.offset, int64(limit)))
}

// readChunk reads the next chunk into target. Only the last chunk can be empty.
func (s *chunkSource) readChunk(target *buffer) ([]byte, error) {
	chunk := target.data[:s.getNextSize()]
	length, start := 0, time.Now()
	var err error
	// io.ReadFull would hide an error that comes with the last bytes, and make a
	// truncated stream look like the end of a body of UnknownSize.
	for length < len(chunk) && err == nil {
		var count int
		count, err = s.body.Reader.Read(chunk[length:])
		length += count
	}
	s.offset, s.readTime = s.offset+int64(length), time.Since(start)
	s.isComplete = s.offset == s.body.Size || s.body.Size == UnknownSize && errors.Is(err, io.EOF)
	switch {
	case errors.Is(err, io.ErrUnexpectedEOF), errors.Is(err, io.EOF) && !s.isComplete:
		return nil, ErrIncompleteBody
	case err != nil && !errors.Is(err, io.EOF):
		return nil, err
	case s.offset > MaxBodySize:
		return nil, ErrBodyTooLarge
	}
	return chunk[:length], nil
}
