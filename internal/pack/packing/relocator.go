package packing

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/packwriter"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	// minBodyCost is the size that a smaller body counts as, because each costs an update of its row.
	minBodyCost = 1 << 10
	// readStepBytes is the cost of the bodies that are read together and then encrypted in one scheduler slice.
	readStepBytes = 1 << 20
	// manifestEntryOverhead bounds the bytes that a manifest adds to a key.
	manifestEntryOverhead = 4
	// maxFailedReadTime is how long one relocator spends on bodies that no source supplies.
	maxFailedReadTime = 2 * time.Second
)

func getCost(body *shard.StoredBody) int64 { return max(int64(body.Body.GetLength()), minBodyCost) }

// relocator moves bodies into new packs, in the order in which they are added.
type relocator struct {
	*worker
	slots      *semaphore.Weighted
	writer     *packwriter.Writer
	shared     *sharedStore // The store of writer, if the bodies are in the log.
	movedBytes *atomic.Uint64

	pending     []shard.StoredBody
	pendingCost int64
	// readError is the first failure to read a body. Such a body stays where it is and blocks no other.
	readError      error
	failedReadTime time.Duration
}

// queueBody queues body, and writes a pack once there are enough.
func (r *relocator) queueBody(ctx context.Context, body shard.StoredBody) error {
	if r.pending, r.pendingCost = append(r.pending, body), r.pendingCost+getCost(&body); r.pendingCost < r.getPackSize() {
		return nil
	}
	return r.flushBodies(ctx)
}

// flushBodies moves the queued bodies into one pack.
func (r *relocator) flushBodies(ctx context.Context) error {
	bodies := r.pending
	if r.pending, r.pendingCost = nil, 0; len(bodies) == 0 {
		return nil
	}
	target, relocations, err := r.writePack(ctx, bodies)
	if target == nil {
		return err
	}
	if err == nil {
		err = r.commitRelocations(ctx, relocations)
	}
	return cmp.Or(err, target.Close(ctx))
}

// writePack commits a pack with copies of bodies. The caller closes the pack, if there is one, even after an error.
func (r *relocator) writePack(ctx context.Context, bodies []shard.StoredBody) (*packwriter.Pack, []shard.Relocation, error) {
	if err := r.slots.Acquire(ctx, 1); err != nil {
		return nil, nil, err
	}
	defer r.slots.Release(1)
	size := 0
	for index := range bodies {
		size += int(bodies[index].Body.GetLength()) + len(bodies[index].Key) + manifestEntryOverhead
	}
	buffer := r.buffers.Get(size)
	defer r.buffers.Put(buffer)

	target, err := r.writer.Open(ctx, buffer)
	if err != nil {
		return nil, nil, err
	}
	relocations, err := r.copyBodies(ctx, target, bodies)
	if err == nil && len(relocations) > 0 {
		if r.shared != nil {
			r.shared.bodies = relocations
		}
		err = target.Commit(ctx, pack.FullStrength)
	}
	return target, relocations, err
}

// copyBodies adds those of bodies to target that can still be read.
func (r *relocator) copyBodies(ctx context.Context, target *packwriter.Pack, bodies []shard.StoredBody) ([]shard.Relocation, error) {
	relocations := make([]shard.Relocation, 0, len(bodies))
	for len(bodies) > 0 {
		count := 0
		for cost := int64(0); count < len(bodies) && cost < readStepBytes; count++ {
			cost += getCost(&bodies[count])
		}
		contents := r.Shard.ReadIntactBodies(ctx, bodies[:count])
		for index := range contents {
			if contents[index] == nil {
				contents[index] = r.recoverBody(ctx, &bodies[index])
			}
		}
		err := r.options.Scheduler.RunSlice(ctx, func() error {
			for index, content := range contents {
				if body := &bodies[index]; content != nil {
					relocations = append(relocations, body.MakeRelocation(target.Add(body.Key, content)))
				}
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
		bodies = bodies[count:]
	}
	return relocations, nil
}

// recoverBody returns nil if body stays where it is. While the other cluster is
// unreachable, each lost body of the log takes a timeout, so the time for those is bounded.
func (r *relocator) recoverBody(ctx context.Context, body *shard.StoredBody) []byte {
	if !body.Body.IsPacked() && r.failedReadTime > maxFailedReadTime {
		return nil
	}
	start := time.Now()
	content, err := r.Shard.RecoverBody(ctx, body)
	if err != nil {
		r.readError, r.failedReadTime = cmp.Or(r.readError, err), r.failedReadTime+time.Since(start)
	}
	return content
}

func (r *relocator) commitRelocations(ctx context.Context, relocations []shard.Relocation) error {
	if err := r.CommitRelocations(ctx, relocations); err != nil {
		return err
	}
	for _, relocation := range relocations {
		r.movedBytes.Add(uint64(relocation.To.Length))
	}
	return nil
}
