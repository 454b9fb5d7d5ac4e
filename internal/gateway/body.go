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

	blob        object.BlobID
	stagedIn    topology.Site // Zero for an inline body.
	stopRenewal func()
}

// storeBody consumes body. It keeps one of at most object.ChunkSize bytes in
// memory if allowsInline is set, and stages any other on the shard of key. Unless it fails, the caller calls releaseBody.
func (g *Gateway) storeBody(ctx context.Context, user object.UserID, key object.Key, body Body, allowsInline bool) (stored storedBody, err error) {
	if body.Size > body.getMaxSize() {
		return stored, ErrBodyTooLarge
	}
	source := chunkSource{body: body, user: user}
	first, chunk, err := source.readFirstChunk(ctx, g.admission)
	switch {
	case first == nil:
		return stored, err
	case err != nil:
		g.admission.freeBuffer(first)
	case source.isComplete && allowsInline:
		stored.inline, stored.buffer = chunk, first
	default:
		_, _ = rand.Read(stored.blob[:]) // It never fails.
		err = g.stageBlob(ctx, key, &stored, &source, first, chunk)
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
	if stored.stopRenewal != nil {
		stored.stopRenewal()
	}
	if stored.buffer != nil {
		g.admission.freeBuffer(stored.buffer)
		stored.buffer, stored.inline = nil, nil
	}
}

// chunkSource splits a Body into chunks.
type chunkSource struct {
	body       Body
	user       object.UserID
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

// readFirstChunk is readChunk into a new buffer, which the caller frees unless it is nil. It takes one of the
// largest size only after object.MaxSmallBodySize bytes, so a client that stalls early occupies little memory.
func (s *chunkSource) readFirstChunk(ctx context.Context, a *admission) (target *buffer, chunk []byte, err error) {
	if s.body.Size == UnknownSize {
		return s.readFirstChunkOfUnknownSize(ctx, a)
	}
	grant, err := a.reserveBuffer(ctx, s.user, s.getNextSize())
	if err != nil {
		return nil, nil, err
	}
	class, start := findSizeClass(s.getNextSize()), time.Now()
	var prefix []byte
	if class == findSizeClass(object.ChunkSize) {
		small := a.borrowBuffer(object.MaxSmallBodySize)
		defer a.recycleBuffer(small)
		prefix, err = s.extendChunk(small.data[:0], object.MaxSmallBodySize)
	}
	target = a.getPooledBuffer(class, grant)
	if chunk = target.data[:copy(target.data, prefix)]; err == nil {
		chunk, err = s.extendChunk(chunk, s.getNextSize())
	}
	chunk, err = s.finishChunk(chunk, start, err)
	return target, chunk, err
}

// readFirstChunkOfUnknownSize counts the body as a small upload until it has exceeded object.MaxSmallBodySize.
func (s *chunkSource) readFirstChunkOfUnknownSize(ctx context.Context, a *admission) (target *buffer, chunk []byte, err error) {
	grant, err := a.reserveBuffer(ctx, s.user, object.MaxSmallBodySize)
	if err != nil {
		return nil, nil, err
	}
	target, start := a.getPooledBuffer(findSizeClass(object.MaxSmallBodySize), grant), time.Now()
	var nextByte []byte
	if chunk, err = s.extendChunk(target.data[:0], object.MaxSmallBodySize); err == nil {
		nextByte, err = s.extendChunk(make([]byte, 0, 1), 1)
	}
	if len(nextByte) > 0 {
		grant, refusal := a.reserveBuffer(ctx, s.user, object.ChunkSize)
		if refusal != nil {
			return target, nil, refusal
		}
		small := target
		target = a.getPooledBuffer(findSizeClass(object.ChunkSize), grant)
		chunk = append(append(target.data[:0], chunk...), nextByte...)
		if a.freeBuffer(small); err == nil {
			chunk, err = s.extendChunk(chunk, object.ChunkSize)
		}
	}
	chunk, err = s.finishChunk(chunk, start, err)
	return target, chunk, err
}

// readChunk reads the next chunk into target. Only the last chunk can be empty.
func (s *chunkSource) readChunk(target *buffer) ([]byte, error) {
	start := time.Now()
	chunk, err := s.extendChunk(target.data[:0], s.getNextSize())
	return s.finishChunk(chunk, start, err)
}

// extendChunk reads until chunk has size bytes. io.ReadFull would hide an error that comes
// with the last bytes, and make a truncated stream look like the end of a body of UnknownSize.
func (s *chunkSource) extendChunk(chunk []byte, size int) (_ []byte, err error) {
	for len(chunk) < size && err == nil {
		var count int
		count, err = s.body.Reader.Read(chunk[len(chunk):size])
		chunk = chunk[:len(chunk)+count]
	}
	return chunk, err
}

// finishChunk accounts for a chunk whose read began at start and ended with err.
func (s *chunkSource) finishChunk(chunk []byte, start time.Time, err error) ([]byte, error) {
	s.offset, s.readTime = s.offset+int64(len(chunk)), time.Since(start)
	s.isComplete = s.offset == s.body.Size || (s.body.Size == UnknownSize && errors.Is(err, io.EOF))
	switch {
	case errors.Is(err, io.ErrUnexpectedEOF), errors.Is(err, io.EOF) && !s.isComplete:
		return nil, ErrIncompleteBody
	case err != nil && !errors.Is(err, io.EOF):
		return nil, err
	case s.offset > s.body.getMaxSize():
		return nil, ErrBodyTooLarge
	}
	return chunk, nil
}
