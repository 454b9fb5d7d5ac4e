package gateway

import (
	"context"
	"io"
	"math"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/scheduler/fairshare"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
)

const (
	// streamBufferSize is the memory that a stream owns. It is small, so that many slow clients fit.
	streamBufferSize = 64 << 10
	// maxReadAheadChunks is the number of chunks that one stream overlaps. It spans two packs
	// of an upload, because one connection between nodes is slower than a fast client.
	maxReadAheadChunks = 2 * maxUploadPackSize / object.ChunkSize
)

// StallTolerantReader is a result of OpenRange whose consumer may block for minutes without slowing other downloads.
type StallTolerantReader interface {
	// CopyTo is WriteTo through a small buffer. When a write has blocked for
	// stallTimeout, it frees all other memory, and later fetches those bytes again.
	CopyTo(target io.Writer, stallTimeout time.Duration) (int64, error)
}

// rangeReader reads a range of a body that is stored as blobs. It fetches whole chunks ahead while
// its client keeps up and the read-ahead budget has room, and otherwise pieces of streamBufferSize.
type rangeReader struct {
	gateway *Gateway
	grant   fairshare.Grant // Of streamBufferSize.
	ctx     context.Context //nolint:containedctx // io.Reader has no parameter for it.
	cancel  context.CancelFunc
	address shardrpc.Address
	anchor  object.BlobID

	stopRenewal func() // Lets the leader drop the blobs if the object has been replaced.

	rangePosition // Of the next byte to request.

	window  int      // The number of fetches to overlap.
	fetches []*fetch // In order. The first is being consumed if unread is not nil.
	unread  []byte
	err     error
}

// rangePosition is the position of a byte in a range.
type rangePosition struct {
	parts     []object.Part // From the one that holds the byte.
	offset    int64         // Of the byte in parts[0].
	remaining int64         // From the byte to the end of the range.
}

// fetch is the read of a range of one chunk.
type fetch struct {
	start  rangePosition
	buffer *buffer
	done   chan struct{} // Closed once data or err is set.
	data   []byte
	err    error
}

// openRangeReader waits for the first bytes, so that the likeliest failures are
// known before the caller commits to a response.
func (g *Gateway) openRangeReader(ctx context.Context, user object.UserID, address shardrpc.Address, parts []object.Part, offset, length int64) (io.ReadCloser, error) {
	grant, err := g.admission.reserveMemory(ctx, g.admission.streams, user, streamBufferSize, memoryTimeout)
	if err != nil {
		return nil, err
	}
	r := &rangeReader{gateway: g, grant: grant, address: address, anchor: parts[0].Blob, rangePosition: rangePosition{parts, offset, length}, window: 2}
	g.admission.streamCount.Add(1)
	r.stopRenewal = g.router.StartBlobRenewal(address, r.anchor)
	r.ctx, r.cancel = context.WithCancel(ctx)
	if err := r.fillBuffer(); err != nil {
		_ = r.Close()
		return nil, err
	}
	return r, nil
}

// Read implements io.Reader.
func (r *rangeReader) Read(target []byte) (int, error) {
	if err := r.fillBuffer(); err != nil {
		return 0, err
	}
	count := copy(target, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

// WriteTo implements io.WriterTo. It writes each chunk without copying it.
func (r *rangeReader) WriteTo(target io.Writer) (total int64, err error) {
	for r.fillBuffer() == nil {
		count, err := target.Write(r.unread)
		if total, r.unread = total+int64(count), r.unread[count:]; err != nil {
			return total, err
		}
	}
	if r.err == io.EOF { // A failed fetch may wrap io.EOF.
		return total, nil
	}
	return total, r.err
}

// CopyTo implements StallTolerantReader.
func (r *rangeReader) CopyTo(target io.Writer, stallTimeout time.Duration) (total int64, err error) {
	discarded := make(chan struct{}, 1)
	stallTimer := time.AfterFunc(math.MaxInt64, func() {
		r.discardFetches()
		discarded <- struct{}{}
	})
	defer stallTimer.Stop()
	for r.fillBuffer() == nil {
		owned, data := r.takeStreamBuffer()
		stallTimer.Reset(stallTimeout) // Until it is stopped or has run, only its function uses r.
		count, err := target.Write(data)
		if !stallTimer.Stop() {
			<-discarded
		}
		r.gateway.admission.recycleBuffer(owned)
		if total += int64(count); err != nil {
			return total, err
		}
	}
	if r.err == io.EOF {
		return total, nil
	}
	return total, r.err
}

// takeStreamBuffer consumes up to streamBufferSize bytes of unread. It returns
// them with a buffer that only the stream's own budget covers, which the caller recycles.
func (r *rangeReader) takeStreamBuffer() (owned *buffer, data []byte) {
	if first := r.fetches[0]; !first.buffer.grant.IsHeld() {
		data, r.fetches, r.unread = r.unread, r.fetches[1:], nil
		return first.buffer, data
	}
	owned = r.gateway.admission.borrowBuffer(streamBufferSize)
	count := copy(owned.data, r.unread)
	r.unread = r.unread[count:]
	return owned, owned.data[:count]
}

// discardFetches frees the buffers of all fetches, and moves the position back to the first unread byte.
func (r *rangeReader) discardFetches() {
	if len(r.fetches) == 0 {
		return
	}
	if r.rangePosition = r.fetches[0].start; r.unread != nil {
		consumed := int64(len(r.fetches[0].data) - len(r.unread))
		r.offset, r.remaining = r.offset+consumed, r.remaining-consumed
	}
	admission := r.gateway.admission
	for _, abandoned := range r.fetches {
		go func() {
			<-abandoned.done
			admission.freeBuffer(abandoned.buffer)
		}()
	}
	r.fetches, r.unread, r.window = nil, nil, 2
}

// Close implements io.Closer.
func (r *rangeReader) Close() error {
	if r.cancel == nil {
		return nil
	}
	r.cancel()
	r.stopRenewal()
	r.discardFetches()
	r.gateway.admission.streamCount.Add(-1)
	r.grant.Release()
	*r = rangeReader{err: io.ErrClosedPipe}
	return nil
}

// fillBuffer makes unread non-empty, or returns io.EOF or the error of a fetch.
func (r *rangeReader) fillBuffer() error {
	if len(r.unread) > 0 || r.err != nil {
		return r.err
	}
	if r.unread != nil {
		r.gateway.admission.freeBuffer(r.fetches[0].buffer)
		r.fetches, r.unread = r.fetches[1:], nil
	}
	r.startFetches()
	if len(r.fetches) == 0 {
		r.err = io.EOF
		return r.err
	}
	next := r.fetches[0]
	select {
	case <-r.fetches[len(r.fetches)-1].done: // The client is the slower side.
		r.window = max(r.window-1, 2)
	default:
		r.window = min(2*r.window, maxReadAheadChunks)
	}
	<-next.done
	r.unread, r.err = next.data, next.err
	return r.err
}

func (r *rangeReader) startFetches() {
	admission := r.gateway.admission
	fairShare := max(2, readAheadBudget/object.ChunkSize/int(admission.streamCount.Load()))
	for r.remaining > 0 && len(r.fetches) < min(r.window, fairShare) {
		for r.offset >= r.parts[0].Size {
			r.offset, r.parts = r.offset-r.parts[0].Size, r.parts[1:]
		}
		length := min(object.ChunkSize-r.offset%object.ChunkSize, r.parts[0].Size-r.offset, r.remaining)
		target := admission.tryAllocateBuffer(admission.readAhead, int(length))
		if target == nil && len(r.fetches) > 0 {
			return
		}
		if target == nil {
			length = min(length, streamBufferSize)
			target = admission.borrowBuffer(length)
		}
		r.startFetch(target, length)
	}
}

func (r *rangeReader) startFetch(target *buffer, length int64) {
	request := shardrpc.ChunkRequest{
		Anchor: r.anchor, Blob: r.parts[0].Blob, Index: uint32(r.offset / object.ChunkSize),
		Offset: uint32(r.offset % object.ChunkSize), Length: uint32(length),
	}
	started := &fetch{start: r.rangePosition, buffer: target, done: make(chan struct{})}
	r.offset, r.remaining = r.offset+length, r.remaining-length
	r.fetches = append(r.fetches, started)
	go func(ctx context.Context, g *Gateway, address shardrpc.Address) {
		defer close(started.done)
		started.data, started.err = g.readChunk(ctx, address, request, target.data)
	}(r.ctx, r.gateway, r.address)
}
