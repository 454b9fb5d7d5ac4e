package gateway

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestDeleteBucketSeesWriteThatRacesItsStart(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.control.afterDeletionBegins = func() { require.Value(h.putData("raced", nil, Condition{})) }
		h.requireError(h.DeleteBucket(h.ctx, h.bucket), ErrBucketNotEmpty)
		require.Value(h.DeleteObject(h.ctx, h.bucket, "raced", Condition{})) // The fence no longer applies.
	})
}

func TestDeleteUnusedBucketSeesUploadThatRacesItsStart(t *testing.T) {
	runHarness(t, func(h *harness) {
		var upload WriteResult
		h.control.afterDeletionBegins = func() {
			upload = require.Value(h.CreateUpload(h.ctx, h.bucket, "raced", Metadata{}, object.Checksum{}, Condition{}))
		}
		h.requireError(h.DeleteUnusedBucket(h.ctx, h.bucket), ErrBucketNotEmpty)
		require.Value(h.GetUpload(h.ctx, h.bucket, "raced", upload.UploadID))
	})
}

func TestDeleteBucketReportsTheLatestDateOfItsObjects(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.control.update(func(next *control.Configuration) { next.ClusterVersion = release.VersionKeyUnits })
		require.Value(h.control.Refresh(h.ctx))
		require.Value(h.putData("key", nil, Condition{}))
		time.Sleep(5 * time.Second)
		require.Value(h.DeleteObject(h.ctx, h.bucket, "key", Condition{}))
		expected := time.Now().Unix()
		time.Sleep(5 * time.Second)
		h.requireError(h.DeleteBucket(h.ctx, h.bucket), nil)
		if date := h.control.deletionDate.Load(); date != expected {
			t.Errorf("latestDate = %d, expected %d", date, expected)
		}
	})
}

func TestDeleteBucketRefusesUndrainedEpoch(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.control.update(func(next *control.Configuration) { next.Epoch = 3 })
		h.requireError(h.DeleteBucket(h.ctx, h.bucket), ErrUndrained)
		require.Value(h.putData("key", nil, Condition{}))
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

func TestStandbyFencesDeletionBeforeRevealingIt(t *testing.T) {
	for name, test := range map[string]struct {
		successor     *control.Bucket
		reveal        func(*harness, *Gateway) error
		expectedError error // Of a read through a stale node.
	}{
		"missing bucket":    {nil, resolveBucket, ErrNoSuchBucket},
		"list of buckets":   {nil, func(h *harness, g *Gateway) error { return getError(g.RefreshCatalog(h.ctx)) }, ErrNoSuchBucket},
		"re-created bucket": {&control.Bucket{ID: 4, Name: testBucketName}, resolveBucket, ErrBucketChanged},
	} {
		t.Run(name, func(t *testing.T) {
			runHarness(t, func(h *harness) {
				for _, node := range h.control.GetConfiguration().Clusters[topology.ClusterB].Placement[0] {
					h.network.Cut(gatewayNode, node)
				}
				h.requireError(h.DeleteBucket(h.ctx, h.bucket), nil)
				if test.successor != nil {
					h.control.setBucket(test.successor)
				}
				require.Value(h.control.Refresh(h.ctx))

				router := shardrpc.NewRouter(h.network.StartTransport(peerGatewayNode), h.control.GetConfiguration)
				standby := New(Options{Node: peerGatewayNode, Control: h.control, Router: router, Now: time.Now})
				stale := h.bucket
				stale.Cluster = topology.ClusterB
				h.requireError(standby.ConfirmBucket(h.ctx, stale), nil) // No shard of the standby has the fence.

				h.requireError(test.reveal(h, standby), nil)
				h.requireError(standby.ConfirmBucket(h.ctx, stale), test.expectedError)
				for index := range 4 * testShardCount {
					h.requireError(getError(standby.HeadObject(h.ctx, stale, strconv.Itoa(index))), test.expectedError)
				}
			})
		})
	}
}

// resolveBucket returns the error of ResolveBucket, unless it is ErrNoSuchBucket.
func resolveBucket(h *harness, g *Gateway) error {
	if _, err := g.ResolveBucket(h.ctx, testBucketName); !errors.Is(err, ErrNoSuchBucket) {
		return err
	}
	return nil
}
