package gateway

import (
	"context"
	"math"
	"math/bits"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/base/freelist"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/scheduler"
)

const (
	// maxPendingRequests is a node's peak rate during an election, with slack.
	maxPendingRequests = 4096
	// maxWaitingUploads bounds the uploads that wait for a large buffer. Further
	// ones are refused at once.
	maxWaitingUploads = 256

	minBufferSize = 4 << 10
	// manifestSize is the spare capacity of a larger buffer, for the manifest of the pack that is built in it.
	manifestSize = 4 << 10

	// Each use of memory has its own budget, so that slow clients of one kind
	// cannot starve those of another.
	smallUploadBudget = 32 << 20
	largeUploadBudget = 128 << 20 // One buffer for each upload.
	downloadBudget    = 128 << 20 // Inline bodies.
	streamBudget      = 128 << 20 // One buffer for each download of a larger body.
	readAheadBudget   = 64 << 20  // Chunks that only make such a download faster.
	pipelineBudget    = 192 << 20 // Packs of several chunks, which only make an upload faster.
	fetchBudget       = 16 << 20  // Replies in flight, which wait in the memory of other nodes.

	// memoryTimeout is how long a request waits for its first buffer.
	memoryTimeout = time.Second
	// uploadRefusalPeriod is how long after such a timeout no large upload waits.
	uploadRefusalPeriod = 5 * time.Second
	// These outlast an election, during which requests hold fetchBudget and their buffers.
	fetchTimeout = 5 * time.Second
	sendTimeout  = 5 * time.Second
	// maxUploadDelay is the expected wait for the shards at which a large upload is
	// refused before its body is read.
	maxUploadDelay   = 2 * time.Second
	minUploadBacklog = 8 << 20
	// minUploadCount covers three clients that send ten parts at a time. They slow down with the disks, but give up after a few refusals.
	minUploadCount = 32
	// These bound the queue that users' packs add to the network and to disks that also hold a log.
	minPackBacklog, maxPackBacklog = 128 << 10, 64 << 20
	maxPackDelay                   = 300 * time.Millisecond
)

// admission bounds the requests of a node and the memory of their bodies.
type admission struct {
	pendingCount       atomic.Int64
	exemptCount        atomic.Int64 // Pending, but under another limit: large bodies, listings, and the deletions of DeleteObjects.
	throttledCount     atomic.Int64
	completedCount     atomic.Uint64
	waitingUploadCount atomic.Int64
	refusalCount       atomic.Uint64
	streamCount        atomic.Int64 // Of open rangeReaders.

	overload overloadDetector
	listings listingQueue
	throttle scheduler.Throttle
	// uploadTimedOutAt is when an upload last timed out waiting for a large buffer.
	uploadTimedOutAt atomic.Pointer[time.Time]

	smallUploads, largeUploads, downloads, pipelines *semaphore.Weighted // In bytes.
	streams, readAhead                               *semaphore.Weighted
	inlineFetches, chunkFetches                      *semaphore.Weighted // Each of fetchBudget, so that a photo never waits behind video.
	chunkReads                                       *semaphore.Weighted // Of fetchBudget. A read of a pack holds further copies until it ends.
	uploads                                          *scheduler.Backlog  // The large bodies that await a shard or the pack disks.
	packWrites                                       *scheduler.Backlog

	pools []freelist.List[buffer] // Index i holds those of minBufferSize<<i bytes.
}

func newAdmission() *admission {
	return &admission{
		overload:      overloadDetector{maxDelay: maxQueueDelay},
		listings:      listingQueue{overload: overloadDetector{maxDelay: maxListingDelay}},
		throttle:      scheduler.NewThrottle(requestSlotsPerThread),
		smallUploads:  semaphore.NewWeighted(smallUploadBudget),
		largeUploads:  semaphore.NewWeighted(largeUploadBudget),
		downloads:     semaphore.NewWeighted(downloadBudget),
		streams:       semaphore.NewWeighted(streamBudget),
		readAhead:     semaphore.NewWeighted(readAheadBudget),
		pipelines:     semaphore.NewWeighted(pipelineBudget),
		inlineFetches: semaphore.NewWeighted(fetchBudget),
		chunkReads:    semaphore.NewWeighted(fetchBudget),
		chunkFetches:  semaphore.NewWeighted(fetchBudget),
		uploads:       &scheduler.Backlog{MinBytes: minUploadBacklog, MinCount: minUploadCount, InitialBytes: math.MaxInt64, MaxBytes: math.MaxInt64, MaxDelay: maxUploadDelay},
		packWrites:    &scheduler.Backlog{MinBytes: minPackBacklog, InitialBytes: 1 << 20, MaxBytes: maxPackBacklog, MaxDelay: maxPackDelay},
		pools:         make([]freelist.List[buffer], findSizeClass(maxUploadPackSize)+1),
	}
}

// beginRequest admits one request to a shard, which endRequest ends.
func (a *admission) beginRequest() error {
	if a.pendingCount.Add(1) > maxPendingRequests {
		a.pendingCount.Add(-1)
		return a.refuseRequest()
	}
	return nil
}

func (a *admission) endRequest() {
	a.pendingCount.Add(-1)
	a.completedCount.Add(1)
}

func (a *admission) refuseRequest() error {
	a.refusalCount.Add(1)
	return ErrOverloaded
}

// reserveMemory takes size bytes from budget, waiting up to timeout.
func (a *admission) reserveMemory(ctx context.Context, budget *semaphore.Weighted, size int64, timeout time.Duration) error {
	if budget.TryAcquire(size) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if budget.Acquire(ctx, size) != nil {
		return a.refuseRequest()
	}
	return nil
}

// beginChunkRead bounds the bytes that are being read at once. It waits at most memoryTimeout, so that stuck reads stop no others.
func (a *admission) beginChunkRead(ctx context.Context, size int64) (end func()) {
	ctx, cancel := context.WithTimeout(ctx, memoryTimeout)
	defer cancel()
	if a.chunkReads.Acquire(ctx, size) != nil {
		return func() {}
	}
	return func() { a.chunkReads.Release(size) }
}

// buffer holds a body or a chunk.
type buffer struct {
	data   []byte
	budget *semaphore.Weighted // That data is charged to.
}

// findSizeClass returns the smallest i for which minBufferSize<<i holds size bytes.
func findSizeClass(size int) int { return bits.Len(uint(max(size-1, 0)) / minBufferSize) }

// reserveBuffer charges an upload's first buffer, for size bytes up to object.ChunkSize, to the budget that it returns.
func (a *admission) reserveBuffer(ctx context.Context, size int) (*semaphore.Weighted, error) {
	byteCount := int64(minBufferSize) << findSizeClass(size)
	switch {
	case size <= object.MaxSmallBodySize:
		return a.smallUploads, a.reserveMemory(ctx, a.smallUploads, byteCount, memoryTimeout)
	case a.uploads.IsFull():
		return nil, a.refuseRequest()
	case a.largeUploads.TryAcquire(byteCount):
		return a.largeUploads, nil
	}
	return a.largeUploads, a.waitForLargeBuffer(ctx, byteCount)
}

// waitForLargeBuffer takes size bytes from largeUploads. It refuses at once if
// the queue is full, or if another upload has just timed out in it.
func (a *admission) waitForLargeBuffer(ctx context.Context, size int64) error {
	if timedOutAt := a.uploadTimedOutAt.Load(); timedOutAt != nil && time.Since(*timedOutAt) < uploadRefusalPeriod {
		return a.refuseRequest()
	}
	defer a.waitingUploadCount.Add(-1)
	if a.waitingUploadCount.Add(1) > maxWaitingUploads {
		return a.refuseRequest()
	}
	err := a.reserveMemory(ctx, a.largeUploads, size, memoryTimeout)
	if err != nil {
		a.uploadTimedOutAt.Store(new(time.Now()))
	}
	return err
}

// tryAllocateBuffer returns a buffer for size bytes, or nil if budget is spent.
func (a *admission) tryAllocateBuffer(budget *semaphore.Weighted, size int) *buffer {
	class := findSizeClass(size)
	if !budget.TryAcquire(minBufferSize << class) {
		return nil
	}
	return a.getPooledBuffer(class, budget)
}

func (a *admission) getPooledBuffer(class int, budget *semaphore.Weighted) *buffer {
	pooled := a.pools[class].Get()
	if pooled == nil {
		size, capacity := minBufferSize<<class, minBufferSize<<class
		if size > object.MaxSmallBodySize {
			capacity += manifestSize
		}
		pooled = &buffer{data: make([]byte, size, capacity)}
	}
	pooled.budget = budget
	return pooled
}

func (a *admission) freeBuffer(freed *buffer) {
	if freed.budget != nil {
		freed.budget.Release(int64(len(freed.data)))
	}
	a.recycleBuffer(freed)
}

// borrowBuffer returns a buffer for size bytes that the caller has already charged to a budget.
func (a *admission) borrowBuffer(size int64) *buffer {
	return a.getPooledBuffer(findSizeClass(int(size)), nil)
}

// recycleBuffer returns a buffer, which may be nil, to its pool and releases no budget.
func (a *admission) recycleBuffer(recycled *buffer) {
	if recycled != nil {
		a.pools[findSizeClass(len(recycled.data))].Put(recycled)
	}
}
