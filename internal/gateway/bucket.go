package gateway

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// maxConcurrentCommands bounds the commands that one DeleteBucket or
	// DeleteObjects has in flight.
	maxConcurrentCommands = 128
	standbyFenceTimeout   = time.Second
)

// Bucket is a bucket as of one catalog revision. It is valid for one request.
type Bucket struct {
	*control.Bucket
	IsOwnerSuspended bool
	// Cluster selects the cluster that serves reads. A caller that reports a
	// role sets it from controlrpc.Client.BeginRead; if it is zero, each read asks.
	Cluster topology.Site
	// User is charged for the requests and their memory. All anonymous requests share the empty ID.
	User object.UserID
	// AccessKeyID, unless empty, must still exist when a write commits, however long its body took to arrive.
	AccessKeyID string
	// Authorizer, unless nil, is asked before a write commits if the bucket's settings have changed.
	Authorizer Authorizer
	// Client, unless nil, must still be connected for a write to commit in a later epoch than that of its arrival.
	Client Client
	// Pulls, unless nil, records the pulls for which operations on the bucket wait.
	Pulls *PullRecorder

	revision         uint64
	isAdmitted       bool // See admission.runRequest.
	isListing        bool // See requestQueue.beginRequest.
	isDeleted        bool // See ResolveOperatorBucket.
	namesNullVersion bool // The write being committed has versionId=null, which matters if versioning begins meanwhile.
}

// Client is the sender of a request.
type Client interface {
	// HasDisconnectedBefore reports whether the request may have been sent before epoch, and its client has since gone.
	HasDisconnectedBefore(epoch object.Epoch) bool
}

// Authorizer repeats the authorization of a request.
type Authorizer interface {
	// ReauthorizeWrite returns the request's error if current no longer permits its write to the named object or prefix.
	ReauthorizeWrite(current Bucket, name string) error
}

// checkClient returns an error if the request's access key is revoked, or its user or the owner of the bucket is suspended.
// An operator's request has no Client, and reaches the buckets of a suspended user.
func (b Bucket) checkClient(configuration *control.Configuration) error {
	if b.Client != nil && configuration.IsUserSuspended(b.Owner) {
		return ErrUserSuspended
	}
	if err := configuration.CheckAccessKey(b.AccessKeyID); err != nil {
		return convertError(err)
	}
	return nil
}

// checkPermissions authorizes a write to key again if the bucket has changed from b to current.
func (b Bucket) checkPermissions(current *control.Bucket, key object.Key) error {
	if b.Authorizer == nil || current == b.Bucket {
		return nil
	}
	return b.Authorizer.ReauthorizeWrite(Bucket{Bucket: current}, key.GetObjectKey().Name)
}

func (b Bucket) makeKey(name string) object.Key { return object.Key{Bucket: b.ID, Name: name} }

// ResolveBucket returns the named bucket. ErrNoSuchBucket is linearizable.
func (g *Gateway) ResolveBucket(ctx context.Context, name string) (Bucket, error) {
	configuration := g.control.GetConfiguration()
	if bucket := configuration.GetBucket(name); bucket != nil && !bucket.Deleting {
		return g.findBucket(ctx, configuration, name)
	}
	return g.refreshBucket(ctx, name)
}

func (g *Gateway) refreshBucket(ctx context.Context, name string) (Bucket, error) {
	configuration, err := g.control.Refresh(ctx)
	if err != nil {
		return Bucket{}, newUnavailableError(err)
	}
	return g.findBucket(ctx, configuration, name)
}

func (g *Gateway) findBucket(ctx context.Context, configuration *control.Configuration, name string) (Bucket, error) {
	bucket := configuration.GetBucket(name)
	if err := g.fenceDeletions(ctx, configuration, bucket); err != nil {
		return Bucket{}, err
	}
	if bucket == nil {
		return Bucket{}, ErrNoSuchBucket
	}
	return Bucket{Bucket: bucket, IsOwnerSuspended: configuration.IsUserSuspended(bucket.Owner), revision: configuration.CatalogRevision}, nil
}

// revalidateBucket checks that bucket still exists with the permissions that the
// request was authorized by, and, if checksVersioning, with the same versioning state.
func (g *Gateway) revalidateBucket(ctx context.Context, bucket Bucket, checksVersioning bool) error {
	if bucket.isDeleted {
		_, err := g.ResolveOperatorBucket(ctx, bucket.Name)
		return err
	}
	current, err := g.refreshBucket(ctx, bucket.Name)
	if err == nil && (current.ID != bucket.ID || (checksVersioning && current.Versioning != bucket.Versioning) || !current.HasSamePermissions(bucket.Bucket)) {
		return ErrBucketChanged
	}
	return err
}

// checkRevision validates a read from a shard that has seen the catalog at
// revision. If that is ahead of bucket, the read may be of a deleted bucket.
func (g *Gateway) checkRevision(ctx context.Context, bucket Bucket, revision uint64) error {
	if revision <= bucket.revision {
		return nil
	}
	return g.revalidateBucket(ctx, bucket, true)
}

// DeleteBucket deletes an empty bucket. It sets Deleting, fences its writes
// on every shard, and only then trusts a listing that finds no object.
func (g *Gateway) DeleteBucket(ctx context.Context, bucket Bucket) error {
	return g.deleteBucket(ctx, bucket, g.checkEmpty, g.control.FinishBucketDeletion)
}

// DeleteUnusedBucket is DeleteBucket, except that an open upload counts as an object.
func (g *Gateway) DeleteUnusedBucket(ctx context.Context, bucket Bucket) error {
	return g.deleteBucket(ctx, bucket, g.checkUnused, g.control.FinishRepeatedDeletion)
}

// emptinessCheck returns ErrBucketNotEmpty if bucket holds something in cluster that prevents its deletion.
type emptinessCheck func(ctx context.Context, cluster topology.Site, bucket Bucket) error

func (g *Gateway) deleteBucket(ctx context.Context, bucket Bucket, checkEmpty emptinessCheck, finishDeletion func(context.Context, *control.Bucket, topology.Site, int64) error) error {
	cluster, err := g.findWritableCluster(ctx)
	if err != nil {
		return err
	}
	// This listing only spares the writers of a bucket that is plainly in use.
	if err := checkEmpty(ctx, cluster, bucket); err != nil {
		return err
	}
	deleting, err := g.control.BeginBucketDeletion(ctx, bucket.Bucket)
	if err != nil {
		return convertError(err)
	}
	unfenced, latestDate, err := g.fenceEmptyBucket(ctx, Bucket{Bucket: deleting, revision: deleting.DeletionRevision}, checkEmpty)
	if err != nil {
		// If the abort fails, the coordinator clears Deleting after a timeout.
		_ = g.control.AbortBucketDeletion(context.WithoutCancel(ctx), deleting)
		return err
	}
	return convertError(finishDeletion(ctx, deleting, unfenced, latestDate))
}

// fenceEmptyBucket succeeds if the bucket is empty and stays empty. Every
// epoch after the one read here starts with Deleting set, so it gets no write.
// unfenced is the standby if that could not be fenced too, and otherwise zero.
// latestDate, in Unix seconds, bounds the dates that the primary has seen in the bucket.
func (g *Gateway) fenceEmptyBucket(ctx context.Context, deleting Bucket, checkEmpty emptinessCheck) (unfenced topology.Site, latestDate int64, err error) {
	configuration, err := g.control.Refresh(ctx)
	if err != nil {
		return 0, 0, newUnavailableError(err)
	}
	if configuration.IsBucketUndrained(deleting.GetReference()) {
		return 0, 0, ErrUndrained
	}
	primary := configuration.GetPrimary()
	if latestDate, err = g.fenceBucket(ctx, primary, deleting.ID, deleting.DeletionRevision); err != nil {
		return 0, 0, newUnavailableError(fmt.Errorf("fence bucket %q: %w", deleting.Name, err))
	}
	if err := checkEmpty(ctx, primary, deleting); err != nil {
		return 0, 0, err
	}
	// The standby takes no writes, and fenceDeletions can add its fence later, so
	// an outage there does not block the deletion.
	ctx, cancel := context.WithTimeout(ctx, standbyFenceTimeout)
	defer cancel()
	if _, err := g.fenceBucket(ctx, primary.GetPeer(), deleting.ID, deleting.DeletionRevision); err != nil {
		unfenced = primary.GetPeer()
	}
	return unfenced, latestDate, nil
}

// fenceBucket returns the latest date that any shard of cluster has seen, in Unix seconds.
func (g *Gateway) fenceBucket(ctx context.Context, cluster topology.Site, bucket object.BucketID, revision uint64) (latestDate int64, err error) {
	fences, ctx := errgroup.WithContext(ctx)
	fences.SetLimit(maxConcurrentCommands)
	command := &shard.FenceBucket{Bucket: bucket, Revision: revision}
	dates := make([]int64, g.shardCount)
	for id := range topology.ShardID(g.shardCount) {
		fences.Go(func() error {
			result, err := g.router.FenceBucket(ctx, shardrpc.Address{Cluster: cluster, Shard: id}, command)
			dates[id] = result.LatestDate / 1000
			return err
		})
	}
	if err := fences.Wait(); err != nil {
		return 0, err
	}
	return slices.Max(dates), nil
}

func (g *Gateway) checkUnused(ctx context.Context, cluster topology.Site, bucket Bucket) error {
	bucket.Cluster = cluster
	page, err := g.ListUploads(ctx, bucket, ListQuery{Limit: 1})
	if err != nil {
		return err
	}
	if len(page.Uploads) > 0 {
		return ErrBucketNotEmpty
	}
	return g.checkEmpty(ctx, cluster, bucket)
}

func (g *Gateway) checkEmpty(ctx context.Context, cluster topology.Site, bucket Bucket) error {
	bucket.Cluster = cluster
	page, err := g.listEntries(ctx, bucket, ListQuery{Limit: 1}, false, shardrpc.AllVersions)
	if err == nil && len(page.Entries) > 0 {
		return ErrBucketNotEmpty
	}
	return err
}
