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
	"github.com/epochstore/epochstore/internal/scheduler/fairshare"
)

const (
	// maxWaitingUploads bounds the uploads that wait for a large buffer.
	maxWaitingUploads = 256
	// memoryReserveDivisor gives the part of each budget that light users may hold beyond it.
	memoryReserveDivisor = 8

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

// admission divides a node's requests to the shards, and the memory of their bodies, among users.
type admission struct {
	requests     *requestQueue
	refusalCount atomic.Uint64
	streamCount  atomic.Int64 // Of open rangeReaders.

	// These count bytes.
	smallUploads, largeUploads, downloads, streams *fairshare.Semaphore
	inlineFetches                                  *fairshare.Semaphore // Apart from chunkFetches, so that a photo never waits behind video.
	// The rest refuses no request, and charges no user.
	pipelines, readAhead *fairshare.Semaphore
	chunkFetches         *semaphore.Weighted
	chunkReads           *semaphore.Weighted // Of fetchBudget. A read of a pack holds further copies until it ends.
	uploads              *scheduler.Backlog  // The large bodies that await a shard or the pack disks.
	packWrites           *scheduler.Backlog

	pools []freelist.List[buffer] // Index i holds those of minBufferSize<<i bytes.
}

func newAdmission(requests *requestQueue) *admission {
	newBudget := func(byteCount int64, maxWaiterCount int) *fairshare.Semaphore {
		reserve := max(byteCount/memoryReserveDivisor, 4*object.ChunkSize)
		return fairshare.NewSemaphore(fairshare.Options{Limit: byteCount, Reserve: reserve, MaxWaiterCount: maxWaiterCount})
	}
	return &admission{
		requests:      requests,
		smallUploads:  newBudget(smallUploadBudget, maxWaitingRequests),
		largeUploads:  newBudget(largeUploadBudget, maxWaitingUploads),
		downloads:     newBudget(downloadBudget, maxWaitingRequests),
		streams:       newBudget(streamBudget, maxWaitingRequests),
		inlineFetches: newBudget(fetchBudget, maxWaitingRequests),
		readAhead:     fairshare.NewSemaphore(fairshare.Options{Limit: readAheadBudget}),
		pipelines:     fairshare.NewSemaphore(fairshare.Options{Limit: pipelineBudget}),
		chunkReads:    semaphore.NewWeighted(fetchBudget),
		chunkFetches:  semaphore.NewWeighted(fetchBudget),
		uploads:       &scheduler.Backlog{MinBytes: minUploadBacklog, MinCount: minUploadCount, InitialBytes: math.MaxInt64, MaxBytes: math.MaxInt64, MaxDelay: maxUploadDelay},
		packWrites:    &scheduler.Backlog{MinBytes: minPackBacklog, InitialBytes: 1 << 20, MaxBytes: maxPackBacklog, MaxDelay: maxPackDelay},
		pools:         make([]freelist.List[buffer], findSizeClass(maxUploadPackSize)+1),
	}
}

// runRequest calls send, which makes one request to the shards, in the turn of bucket.User.
// send gets a copy of bucket whose further requests, such as the read that precedes a write, are part of that one.
func (a *admission) runRequest(ctx context.Context, bucket Bucket, cost int64, send func(Bucket) error) error {
	if bucket.isAdmitted {
		return send(bucket)
	}
	request, isAdmitted := a.requests.beginRequest(ctx, bucket.User, cost, bucket.isListing)
	if bucket.isAdmitted = isAdmitted; !isAdmitted {
		return a.refuseRequest()
	}
	defer a.requests.endRequest(request)
	err := send(bucket)
	if !isLeaderRefusal(err) || !a.requests.recordLeaderRefusal(bucket.User) {
		return err
	}
	// A leader refuses all users alike. Its queue is about to shrink, and the heavy user's excess to wait at the gateways.
	retries, cancel := context.WithTimeout(ctx, queueTimeout)
	defer cancel()
	return retryWhileOverloaded(retries, func() error { return send(bucket) })
}

func (a *admission) refuseRequest() error {
	a.refusalCount.Add(1)
	return ErrOverloaded
}

// reserveMemory takes size bytes from budget, waiting up to timeout.
func (a *admission) reserveMemory(ctx context.Context, budget *fairshare.Semaphore, user object.UserID, size int64, timeout time.Duration) (fairshare.Grant, error) {
	grant, isGranted := budget.Acquire(ctx, user, size, timeout)
	if !isGranted {
		return grant, a.refuseRequest()
	}
	return grant, nil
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
	data  []byte
	grant fairshare.Grant // For data, unless it is borrowed.
}

// findSizeClass returns the smallest i for which minBufferSize<<i holds size bytes.
func findSizeClass(size int) int { return bits.Len(uint(max(size-1, 0)) / minBufferSize) }

// CheckUpload returns ErrOverloaded if the uploads that user has queued leave no time for another of size bytes.
func (g *Gateway) CheckUpload(user object.UserID, size int64) error {
	return g.admission.checkUpload(user, size)
}

func (a *admission) checkUpload(user object.UserID, size int64) error {
	if size > object.MaxSmallBodySize && ((a.uploads.IsFull() && !a.largeUploads.IsLightUser(user)) || a.requests.isRefusingUploads(user)) {
		return a.refuseRequest()
	}
	return nil
}

// reserveBuffer charges an upload's first buffer, for size bytes up to object.ChunkSize, to user.
func (a *admission) reserveBuffer(ctx context.Context, user object.UserID, size int) (fairshare.Grant, error) {
	if err := a.checkUpload(user, int64(size)); err != nil {
		return fairshare.Grant{}, err
	}
	budget := a.smallUploads
	if size > object.MaxSmallBodySize {
		budget = a.largeUploads
	}
	return a.reserveMemory(ctx, budget, user, minBufferSize<<findSizeClass(size), memoryTimeout)
}

// tryAllocateBuffer returns a buffer for size bytes, or nil if budget is spent.
func (a *admission) tryAllocateBuffer(budget *fairshare.Semaphore, size int) *buffer {
	class := findSizeClass(size)
	grant, isGranted := budget.TryAcquire("", minBufferSize<<class)
	if !isGranted {
		return nil
	}
	return a.getPooledBuffer(class, grant)
}

func (a *admission) getPooledBuffer(class int, grant fairshare.Grant) *buffer {
	pooled := a.pools[class].Get()
	if pooled == nil {
		size, capacity := minBufferSize<<class, minBufferSize<<class
		if size > object.MaxSmallBodySize {
			capacity += manifestSize
		}
		pooled = &buffer{data: make([]byte, size, capacity)}
	}
	pooled.grant = grant
	return pooled
}

func (a *admission) freeBuffer(freed *buffer) {
	freed.grant.Release()
	a.recycleBuffer(freed)
}

// borrowBuffer returns a buffer for size bytes that the caller has already charged to a budget.
func (a *admission) borrowBuffer(size int64) *buffer {
	return a.getPooledBuffer(findSizeClass(int(size)), fairshare.Grant{})
}

// recycleBuffer returns a buffer, which may be nil, to its pool and releases no budget.
func (a *admission) recycleBuffer(recycled *buffer) {
	if recycled != nil {
		a.pools[findSizeClass(len(recycled.data))].Put(recycled)
	}
}
