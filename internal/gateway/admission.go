package gateway

import (
	"context"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/object"
)

const (
	// maxPendingRequests is a node's peak rate during an election, with slack.
	maxPendingRequests = 4096

	// Bodies up to maxSmallBuffer have a budget of their own, so that a few
	// hundred slow transfers of large bodies cannot starve them.
	minBufferSize     = 4 << 10
	maxSmallBuffer    = 64 << 10
	smallBufferBudget = 32 << 20
	largeBufferBudget = 128 << 20

	// memoryTimeout is how long a request waits for its first buffer.
	memoryTimeout = time.Second
)

// admission bounds the requests of a node and the memory of their bodies.
type admission struct {
	pendingCount atomic.Int64
	refusalCount atomic.Uint64
	smallBudget  *semaphore.Weighted
	largeBudget  *semaphore.Weighted
	pools        []sync.Pool // Of *buffer; index i holds those of minBufferSize<<i bytes.
}

func newAdmission() *admission {
	return &admission{
		smallBudget: semaphore.NewWeighted(smallBufferBudget),
		largeBudget: semaphore.NewWeighted(largeBufferBudget),
		pools:       make([]sync.Pool, findSizeClass(object.ChunkSize)+1),
	}
}

// beginRequest admits one request to a shard, which endRequest ends.
func (a *admission) beginRequest() error {
	if a.pendingCount.Add(1) > maxPendingRequests {
		a.pendingCount.Add(-1)
		a.refusalCount.Add(1)
		return ErrOverloaded
	}
	return nil
}

func (a *admission) endRequest() { a.pendingCount.Add(-1) }

// findSizeClass returns the smallest i for which minBufferSize<<i holds size bytes.
func findSizeClass(size int) int { return bits.Len(uint(max(size-1, 0)) / minBufferSize) }

func (a *admission) getBudget(size int) *semaphore.Weighted {
	if size <= maxSmallBuffer {
		return a.smallBudget
	}
	return a.largeBudget
}

// reserveMemory takes size bytes from the budget, waiting up to memoryTimeout.
func (a *admission) reserveMemory(ctx context.Context, size int) error {
	if a.tryReserveMemory(size) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, memoryTimeout)
	defer cancel()
	if a.getBudget(size).Acquire(ctx, int64(size)) != nil {
		a.refusalCount.Add(1)
		return ErrOverloaded
	}
	return nil
}

// tryReserveMemory is reserveMemory without waiting. It fails while another
// request waits, so a transfer that reads ahead yields to a new one.
func (a *admission) tryReserveMemory(size int) bool { return a.getBudget(size).TryAcquire(int64(size)) }

func (a *admission) releaseMemory(size int) { a.getBudget(size).Release(int64(size)) }

// buffer holds a body or a chunk.
type buffer struct {
	data []byte
}

// allocateBuffer returns a buffer of at least size bytes, at most object.ChunkSize.
func (a *admission) allocateBuffer(ctx context.Context, size int) (*buffer, error) {
	class := findSizeClass(size)
	if err := a.reserveMemory(ctx, minBufferSize<<class); err != nil {
		return nil, err
	}
	return a.getPooledBuffer(class), nil
}

// tryAllocateChunk returns a buffer of object.ChunkSize bytes, or nil if the budget is spent.
func (a *admission) tryAllocateChunk() *buffer {
	if !a.tryReserveMemory(object.ChunkSize) {
		return nil
	}
	return a.getPooledBuffer(findSizeClass(object.ChunkSize))
}

func (a *admission) getPooledBuffer(class int) *buffer {
	if pooled, found := a.pools[class].Get().(*buffer); found {
		return pooled
	}
	return &buffer{data: make([]byte, minBufferSize<<class)}
}

func (a *admission) freeBuffer(freed *buffer) {
	size := len(freed.data)
	a.pools[findSizeClass(size)].Put(freed)
	a.releaseMemory(size)
}
