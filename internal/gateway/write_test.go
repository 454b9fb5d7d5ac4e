package gateway

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestBodiesAndRangesRoundTrip(t *testing.T) {
	runHarness(t, func(h *harness) {
		for _, size := range []int{0, 1, minBufferSize + 1, object.ChunkSize, object.ChunkSize + 1, 8*object.ChunkSize + 5} {
			for _, declaredSize := range []int64{int64(size), UnknownSize} {
				name, data := fmt.Sprint(size, "/", declaredSize), makeData(size)
				body := newBody(data, nil)
				body.Size = declaredSize
				require.Value(h.PutObject(h.ctx, h.bucket, name, body, Metadata{}, Condition{}))
				h.requireRange(name, data, 0, size)
				h.requireRange(name, data, size/3, size/2)
				h.requireRange(name, data, size-min(size, 1), min(size, 1))
			}
		}
	})
}

func TestFailedBodyStoresNothing(t *testing.T) {
	runHarness(t, func(h *harness) {
		errDigest := errors.New("bad digest")
		for _, size := range []int{10, 2*object.ChunkSize + 10} {
			body := newBody(makeData(size), func() error { return errDigest })
			h.requireError(getError(h.PutObject(h.ctx, h.bucket, "key", body, Metadata{}, Condition{})), errDigest)
			body = newBody(makeData(size), nil)
			body.Size++
			h.requireError(getError(h.PutObject(h.ctx, h.bucket, "key", body, Metadata{}, Condition{})), ErrIncompleteBody)
		}
		h.requireError(getError(h.PutObject(h.ctx, h.bucket, "key", Body{Size: MaxBodySize + 1}, Metadata{}, Condition{})), ErrBodyTooLarge)
		h.requireAbsent("key")
	})
}

func TestConditionIsEvaluatedAtCommit(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.requireError(getError(h.putData("key", nil, Condition{IfMatch: "*"})), ErrNoSuchKey)
		var first WriteResult
		racing := newBody([]byte("second"), func() (err error) {
			first, err = h.putData("key", []byte("first"), Condition{IfAbsent: true})
			return err
		})
		h.requireError(getError(h.PutObject(h.ctx, h.bucket, "key", racing, Metadata{}, Condition{IfAbsent: true})), ErrPreconditionFailed)

		observed := require.Value(h.HeadObject(h.ctx, h.bucket, "key"))
		edit := Edit{Registers: object.ACLRegister}
		require.Value(h.EditObject(h.ctx, h.bucket, "key", edit, Condition{Observed: &observed}))
		h.requireError(getError(h.EditObject(h.ctx, h.bucket, "key", edit, Condition{Observed: &observed})), ErrRecordChanged)

		results := h.DeleteObjects(h.ctx, h.bucket, []Deletion{{Name: "key", Condition: Condition{IfMatch: "other"}}, {Name: "absent", Condition: Condition{}}})
		h.requireError(results[0].Err, ErrPreconditionFailed)
		h.requireError(results[1].Err, nil)
		require.Value(h.DeleteObject(h.ctx, h.bucket, "key", Condition{IfMatch: first.ETag}))
		h.requireAbsent("key")
	})
}

func TestLeaseIsCheckedBeforeAndAfterWrite(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.control.isFenced.Store(true)
		h.requireError(getError(h.putData("key", nil, Condition{})), ErrNotPrimary)
		h.requireError(getError(h.putData("key", makeData(2*object.ChunkSize), Condition{})), ErrNotPrimary)
		h.requireAbsent("key")

		h.control.isFenced.Store(false)
		h.control.expiresInWrite.Store(true)
		h.requireError(getError(h.EditObject(h.ctx, h.bucket, "key", Edit{Registers: object.TagsRegister}, Condition{})), ErrNotPrimary)
		h.requireError(getError(h.putData("key", nil, Condition{})), ErrOutcomeUnknown)
		h.requireError(getError(h.putData("key", nil, Condition{IfAbsent: true})), ErrNotPrimary)
	})
}

func TestWriteWhoseReplyIsLostAppliesOnce(t *testing.T) {
	runHarness(t, func(h *harness) {
		previous := require.Value(h.DeleteObject(h.ctx, h.bucket, "key", Condition{}))
		leader := h.router.GetLeader(h.findAddress(topology.ClusterA, h.bucket.makeKey("key")))
		h.network.Cut(leader, gatewayNode)
		time.AfterFunc(200*time.Millisecond, func() { // The write has committed, and its leader disappears.
			h.network.Partition([]topology.NodeID{leader}, h.control.GetConfiguration().GetReplicas(topology.ClusterA, 0))
		})
		result, err := h.putData("key", nil, Condition{IfAbsent: true})
		h.requireError(err, nil)
		if result.Version.Sequence != previous.Version.Sequence+1 || h.GetStatistics().Retries == 0 {
			t.Fatalf("write has version %v after %v with %+v, expected the next version and a retry", result.Version, previous.Version, h.GetStatistics())
		}
	})
}

func TestBodyIsRestagedAfterChangeOfPrimary(t *testing.T) {
	runHarness(t, func(h *harness) {
		data := makeData(2*object.ChunkSize + 1)
		body := newBody(data, func() error {
			h.control.update(func(next *control.Configuration) { next.Epoch = 2 })
			return getError(h.control.Refresh(h.ctx))
		})
		if result := require.Value(h.PutObject(h.ctx, h.bucket, "key", body, Metadata{}, Condition{})); result.Version.Epoch != 2 {
			t.Fatalf("write has version %v, expected epoch 2", result.Version)
		}
		// A forwarded read waits for replication, which the harness lacks, so a node of b reads.
		h.router = shardrpc.NewRouter(h.network.StartTransport(peerGatewayNode), h.control.GetConfiguration)
		h.requireRange("key", data, 0, len(data))
	})
}

func TestFullDiskRefusesOnlyUploads(t *testing.T) {
	runHarness(t, func(h *harness) {
		data := makeData(2 * object.ChunkSize)
		require.Value(h.putData("key", data, Condition{}))
		for _, disk := range h.disks {
			disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 29}) // A quarter of the reserve.
		}
		time.Sleep(time.Second)
		h.requireError(getError(h.putData("key", data[:1], Condition{})), ErrDiskFull)
		h.requireError(getError(h.putData("refused", data, Condition{})), ErrDiskFull)
		h.requireAbsent("refused")
		h.requireRange("key", data, 0, len(data))
		require.Value(h.EditObject(h.ctx, h.bucket, "key", Edit{Registers: object.ACLRegister}, Condition{}))
		require.Value(h.DeleteObject(h.ctx, h.bucket, "key", Condition{}))
	})
}

func TestUploadsBeyondMemoryBudgetAreRefused(t *testing.T) {
	runHarness(t, func(h *harness) {
		const excess = maxWaitingUploads + 5
		data, errStalled := makeData(object.ChunkSize), errors.New("client stalled")
		var uploads sync.WaitGroup
		var refusalCount atomic.Int32
		for range largeUploadBudget/object.ChunkSize + excess {
			uploads.Go(func() {
				body := newBody(data, func() error {
					time.Sleep(2 * memoryTimeout)
					return errStalled
				})
				if errors.Is(getError(h.PutObject(h.ctx, h.bucket, "large", body, Metadata{}, Condition{})), ErrOverloaded) {
					refusalCount.Add(1)
				}
			})
		}
		time.Sleep(memoryTimeout / 2)
		if count := refusalCount.Load(); count != excess-maxWaitingUploads {
			t.Errorf("%d uploads were refused at once, expected %d", count, excess-maxWaitingUploads)
		}
		require.Value(h.putData("small", data[:100], Condition{}))
		if uploads.Wait(); refusalCount.Load() != excess {
			t.Fatalf("%d uploads were refused, expected %d", refusalCount.Load(), excess)
		}
	})
}

func TestSmallBodyOfUnknownSizeNeedsNoLargeBuffer(t *testing.T) {
	runHarness(t, func(h *harness) {
		held, _ := h.admission.largeUploads.TryAcquire("", largeUploadBudget)
		defer held.Release()
		for size, expected := range map[int]error{0: nil, 1000: nil, object.MaxSmallBodySize: nil, object.MaxSmallBodySize + 1: ErrOverloaded} {
			data := makeData(size)
			body := newBody(data, nil)
			body.Size = UnknownSize
			if h.requireError(getError(h.PutObject(h.ctx, h.bucket, "key", body, Metadata{}, Condition{})), expected); expected == nil {
				h.requireRange("key", data, 0, size)
			}
		}
	})
}
