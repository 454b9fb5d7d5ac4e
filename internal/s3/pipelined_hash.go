package s3

import (
	"hash"

	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/base/freelist"
)

const (
	// hashSliceSize takes MD5 about ten times as long as the wake-up of a thread.
	hashSliceSize = 512 << 10
	// hashSliceCount keeps the hashing goroutine busy while the writer wakes up.
	hashSliceCount = 4
	// minPipelinedOffset is the number of bytes that the writer hashes itself.
	minPipelinedOffset = 1 << 20
	// maxPipelineCount bounds the memory of a process's pipelines. Further writers do their own hashing.
	maxPipelineCount = 8
)

var (
	pipelineSlots   = semaphore.NewWeighted(maxPipelineCount)
	pipelineBuffers freelist.List[[hashSliceCount][hashSliceSize]byte]
)

// pipelinedHash hashes a copy of a long input on another goroutine.
// MD5 takes longer than all other steps of an upload together, so one upload then runs at the rate of MD5.
// Sum and Reset release its resources.
type pipelinedHash struct {
	hash.Hash
	offset  int64
	buffers *[hashSliceCount][hashSliceSize]byte // Nil unless the pipeline runs.
	index   int                                  // Of the buffer that is being filled.
	size    int                                  // Of its data.
	queue   chan []byte
	done    chan struct{}
}

func (h *pipelinedHash) Write(data []byte) (int, error) {
	if h.buffers == nil && h.offset > minPipelinedOffset && pipelineSlots.TryAcquire(1) {
		h.startPipeline()
	}
	if h.offset += int64(len(data)); h.buffers == nil {
		return h.Hash.Write(data)
	}
	for remaining := data; len(remaining) > 0; {
		buffer := h.buffers[h.index][:]
		count := copy(buffer[h.size:], remaining)
		if remaining, h.size = remaining[count:], h.size+count; h.size == hashSliceSize {
			h.queue <- buffer
			h.index, h.size = (h.index+1)%hashSliceCount, 0
		}
	}
	return len(data), nil
}

func (h *pipelinedHash) Sum(prefix []byte) []byte {
	h.flushPipeline()
	return h.Hash.Sum(prefix)
}

func (h *pipelinedHash) Reset() {
	h.flushPipeline()
	h.offset = 0
	h.Hash.Reset()
}

func (h *pipelinedHash) startPipeline() {
	// Each of the two goroutines also holds a slice that is not in the queue.
	h.buffers, h.queue, h.done = pipelineBuffers.GetOrNew(), make(chan []byte, hashSliceCount-2), make(chan struct{})
	go func() {
		defer close(h.done)
		for slice := range h.queue {
			h.Hash.Write(slice)
		}
	}()
}

func (h *pipelinedHash) flushPipeline() {
	if h.buffers == nil {
		return
	}
	close(h.queue)
	<-h.done
	h.Hash.Write(h.buffers[h.index][:h.size])
	pipelineBuffers.Put(h.buffers)
	pipelineSlots.Release(1)
	h.buffers, h.size = nil, 0
}
