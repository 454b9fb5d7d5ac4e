package gateway

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
)

// leaderReadInterval is how often a reader takes a chunk from the leader although
// a local replica has it. The leader keeps a replaced blob only while it sees reads.
const leaderReadInterval = time.Second

// rangeReader reads a range of a body that is stored as blobs. It owns memory
// for one chunk, and reads further ahead only while the budget has room.
type rangeReader struct {
	gateway *Gateway
	ctx     context.Context //nolint:containedctx // io.Reader has no parameter for it.
	cancel  context.CancelFunc
	address shardrpc.Address
	anchor  object.BlobID

	lastLeaderRead time.Time

	parts     []object.Part // From the one that holds the next byte to request.
	offset    int64         // Of that byte in parts[0].
	remaining int64         // Bytes not yet requested.

	fetches    []chan fetchedChunk // In flight, in order.
	extraCount int                 // Chunks reserved in the pipeline budget.
	unread     []byte
	buffer     *buffer // Holds unread if it came from a local replica.
	err        error
}

type fetchedChunk struct {
	data   []byte
	buffer *buffer
	err    error
}

// openRangeReader waits for the first chunk, so that the likeliest failures are
// known before the caller commits to a response.
func (g *Gateway) openRangeReader(ctx context.Context, address shardrpc.Address, parts []object.Part, offset, length int64) (io.ReadCloser, error) {
	if err := g.admission.reserveMemory(ctx, g.admission.downloads, object.ChunkSize, memoryTimeout); err != nil {
		return nil, err
	}
	r := &rangeReader{gateway: g, address: address, anchor: parts[0].Blob, parts: parts, offset: offset, remaining: length, lastLeaderRead: time.Now()}
	r.ctx, r.cancel = context.WithCancel(ctx)
	if err := r.fill(); err != nil {
		_ = r.Close()
		return nil, err
	}
	return r, nil
}

// Read implements io.Reader.
func (r *rangeReader) Read(target []byte) (int, error) {
	if err := r.fill(); err != nil {
		return 0, err
	}
	count := copy(target, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

// WriteTo implements io.WriterTo. It writes each chunk without copying it.
func (r *rangeReader) WriteTo(target io.Writer) (total int64, err error) {
	for r.fill() == nil {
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

// Close implements io.Closer.
func (r *rangeReader) Close() error {
	if r.cancel != nil {
		r.cancel()
		r.gateway.admission.recycleBuffer(r.buffer)
		r.gateway.admission.downloads.Release(object.ChunkSize)
		r.gateway.admission.pipelines.Release(int64(r.extraCount) * object.ChunkSize)
		*r = rangeReader{err: io.ErrClosedPipe}
	}
	return nil
}

// fill makes unread non-empty, or returns io.EOF or the error of a fetch.
func (r *rangeReader) fill() error {
	if len(r.unread) > 0 || r.err != nil {
		return r.err
	}
	r.gateway.admission.recycleBuffer(r.buffer)
	r.buffer = nil
	for r.remaining > 0 && len(r.fetches) < maxChunksInFlight {
		if len(r.fetches) > r.extraCount {
			if !r.gateway.admission.pipelines.TryAcquire(object.ChunkSize) {
				break
			}
			r.extraCount++
		}
		r.startFetch()
	}
	if len(r.fetches) == 0 {
		r.err = io.EOF
		return r.err
	}
	fetched := <-r.fetches[0]
	r.fetches, r.unread, r.buffer, r.err = r.fetches[1:], fetched.data, fetched.buffer, fetched.err
	return r.err
}

func (r *rangeReader) startFetch() {
	for r.offset >= r.parts[0].Size {
		r.offset, r.parts = r.offset-r.parts[0].Size, r.parts[1:]
	}
	request := shardrpc.ChunkRequest{Anchor: r.anchor, Blob: r.parts[0].Blob, Index: uint32(r.offset / object.ChunkSize)}
	start := r.offset % object.ChunkSize
	size := min(object.ChunkSize, r.parts[0].Size-(r.offset-start))
	length := min(size-start, r.remaining)
	r.offset, r.remaining = r.offset+length, r.remaining-length

	triesLocalReplica := time.Since(r.lastLeaderRead) < leaderReadInterval
	if !triesLocalReplica {
		r.lastLeaderRead = time.Now()
	}
	result := make(chan fetchedChunk, 1)
	r.fetches = append(r.fetches, result)
	go func(ctx context.Context, g *Gateway, address shardrpc.Address) {
		switch chunk := g.fetchChunk(ctx, address, request, triesLocalReplica); {
		case chunk.err != nil:
			result <- fetchedChunk{err: chunk.err}
		case int64(len(chunk.data)) != size:
			result <- fetchedChunk{err: fmt.Errorf("chunk %d of blob %x has %d bytes, expected %d", request.Index, request.Blob, len(chunk.data), size)}
		default:
			result <- fetchedChunk{data: chunk.data[start : start+length], buffer: chunk.buffer}
		}
	}(r.ctx, r.gateway, r.address)
}

func (g *Gateway) fetchChunk(ctx context.Context, address shardrpc.Address, request shardrpc.ChunkRequest, triesLocalReplica bool) fetchedChunk {
	if triesLocalReplica && g.server.HasLocalReplica(address.Shard) {
		borrowed := g.admission.borrowBuffer(object.ChunkSize)
		if data, found := g.server.ReadLocalChunk(address, request, borrowed.data); found {
			return fetchedChunk{data: data, buffer: borrowed}
		}
		g.admission.recycleBuffer(borrowed)
	}
	data, err := g.readChunk(ctx, address, request)
	return fetchedChunk{data: data, err: err}
}
