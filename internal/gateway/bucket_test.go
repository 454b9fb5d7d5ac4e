package gateway

import (
	"testing"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestDeleteBucketSeesWriteThatRacesItsMark(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.control.afterMark = func() { requireValue(h.putData("raced", nil, Condition{})) }
		h.requireError(h.DeleteBucket(h.ctx, h.bucket), ErrBucketNotEmpty)
		requireValue(h.DeleteObject(h.ctx, h.bucket, "raced", Condition{})) // The fence no longer applies.
	})
}

func TestDeleteBucketRefusesUndrainedEpoch(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.control.update(func(next *control.Configuration) { next.Epoch = 3 })
		h.requireError(h.DeleteBucket(h.ctx, h.bucket), ErrUndrained)
		requireValue(h.putData("key", nil, Condition{}))
	})
}

func TestStaleNodeCannotUseDeletedBucket(t *testing.T) {
	runHarness(t, func(h *harness) {
		stale, onStandby := h.control.GetConfiguration(), h.bucket
		onStandby.Cluster = topology.ClusterB
		h.requireError(h.DeleteBucket(h.ctx, h.bucket), nil)
		requireEveryUseFails := func(expected error) {
			for _, use := range []func() error{
				func() error { return getError(h.putData("key", nil, Condition{})) },
				func() error { return getError(h.HeadObject(h.ctx, h.bucket, "key")) },
				func() error { return getError(h.HeadObject(h.ctx, onStandby, "key")) },
				func() error { return getError(h.ListObjects(h.ctx, h.bucket, ListQuery{Limit: 1})) },
			} {
				h.control.known = stale
				h.requireError(use(), expected)
			}
		}
		requireEveryUseFails(ErrNoSuchBucket)
		h.control.setBucket(&control.Bucket{ID: 2, Name: testBucketName})
		requireEveryUseFails(ErrBucketChanged)
	})
}
