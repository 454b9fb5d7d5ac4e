package gateway

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/feed"
	"github.com/epochstore/epochstore/internal/feed/feedrpc"
)

const (
	// MaxChangesWait is below the idle timeouts of common proxies.
	MaxChangesWait = 20 * time.Second
	// changesBatchDelay lets a waiting consumer read many events per round of calls to the shards.
	changesBatchDelay = 10 * time.Millisecond
	// maxWaitedShards bounds the calls that the waiting consumers of one node have in flight.
	maxWaitedShards = 16 << 10
)

// ReadChanges returns the next events of bucket. If there are none, it waits for one
// for up to timeout, or until isCanceled, which may be nil, returns true.
func (g *Gateway) ReadChanges(ctx context.Context, bucket Bucket, request feedrpc.Request, timeout time.Duration, isCanceled func() bool) (*feedrpc.Result, error) {
	deadline := time.Now().Add(min(timeout, MaxChangesWait))
	hasTimeLeft := func() bool { return time.Now().Before(deadline) && (isCanceled == nil || !isCanceled()) }
	for {
		if request.Cursor != nil && request.Cursor.IsCaughtUp && timeout > 0 {
			if err := g.waitForChanges(ctx, bucket, request.Cursor, hasTimeLeft); err != nil {
				return nil, err
			}
		}
		result, err := g.readChangesOnce(ctx, bucket, request)
		if err != nil || len(result.Events) > 0 || result.IsTruncated || !hasTimeLeft() {
			return result, err
		}
		request.Cursor = result.Cursor
	}
}

// waitForChanges does not count as a pending request, because its duration is no sign of overload.
func (g *Gateway) waitForChanges(ctx context.Context, bucket Bucket, cursor *feed.Cursor, hasTimeLeft func() bool) error {
	if !g.changeWaits.TryAcquire(int64(len(cursor.Shards))) {
		return g.admission.refuseRequest()
	}
	defer g.changeWaits.Release(int64(len(cursor.Shards)))
	for hasTimeLeft() {
		role, err := g.selectReadRole(ctx, bucket)
		if err != nil {
			return err
		}
		reader := feedrpc.Reader{Router: g.router, Configuration: g.control.GetConfiguration(), Cluster: role.Cluster, Bucket: bucket.Bucket}
		if bucket.findCurrent(reader.Configuration) != bucket.Bucket || reader.WaitForChanges(ctx, cursor) {
			break
		}
	}
	return wait.Sleep(ctx, changesBatchDelay)
}

func (g *Gateway) readChangesOnce(ctx context.Context, bucket Bucket, request feedrpc.Request) (result *feedrpc.Result, err error) {
	var refusal error
	err = g.runListing(ctx, bucket, minListingCost, func(scope readScope) (readEvidence, error) {
		reader := feedrpc.Reader{Router: g.router, Configuration: scope.configuration, Cluster: scope.cluster, Bucket: bucket.Bucket}
		evidence := readEvidence{settledEpoch: scope.configuration.Epoch} // An event describes a change, not the present state.
		if request.IsInventory() {
			evidence.settledEpoch = scope.findListingEpoch()
		}
		var err error
		if result, err = reader.ReadEvents(ctx, request); err == nil {
			evidence.revision = result.Revision
		} else if feedrpc.IsRefusal(err) {
			refusal, err = err, nil
		}
		return evidence, err
	})
	if err != nil {
		return nil, err
	}
	if refusal != nil { // This node's catalog may be older than the cursor.
		if _, err := g.refreshBucket(ctx, bucket.Name); err != nil {
			return nil, err
		}
	}
	// The request may have waited for long.
	configuration := g.control.GetConfiguration()
	if err := bucket.checkClient(configuration); err != nil {
		return nil, err
	}
	if !bucket.hasSameFeed(bucket.findCurrent(configuration)) {
		return nil, ErrBucketChanged
	}
	return result, refusal
}

// hasSameFeed reports whether current, which may be nil, would give a consumer the same events as b.
func (b Bucket) hasSameFeed(current *control.Bucket) bool {
	return current != nil && current.ID == b.ID && current.FeedID == b.FeedID && current.Versioning == b.Versioning && current.HasSamePermissions(b.Bucket)
}

// StartFeed returns once the primary records every change to the named bucket, whose feed the catalog has enabled.
func (g *Gateway) StartFeed(ctx context.Context, name string) error {
	bucket, err := g.refreshBucket(ctx, name)
	if err != nil {
		return err
	}
	if bucket.FeedID == 0 {
		return feed.ErrNoFeed
	}
	configuration := g.control.GetConfiguration()
	reader := feedrpc.Reader{Router: g.router, Configuration: configuration, Cluster: configuration.GetPrimary(), Bucket: bucket.Bucket}
	return convertError(reader.StartFeed(ctx))
}
