package controlrpc

import (
	"context"
	"errors"
	"fmt"

	"github.com/epochstore/epochstore/internal/bucket/lifecycle"
	"github.com/epochstore/epochstore/internal/bucket/notification"
	"github.com/epochstore/epochstore/internal/bucket/policy"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// CreateBucket creates a bucket. It returns ErrBucketOwned or ErrBucketExists if the name is in use.
func (c *Client) CreateBucket(ctx context.Context, creation control.CreateBucket) error {
	creation.StoresEpoch = c.GetConfiguration().ClusterVersion >= release.VersionKeyUnits
	_, err := c.submitAsPrimary(ctx, creation)
	if !errors.Is(err, control.ErrBucketOwned) {
		return err
	}
	configuration := c.GetConfiguration()
	if bucket := configuration.GetBucket(creation.Name); bucket != nil && bucket.Owner == creation.Owner && configuration.NeedsCreationConfirmation(bucket) {
		if _, err := c.submitAsPrimary(ctx, control.ConfirmBucketCreation{Bucket: bucket.GetReference()}); err != nil && !errors.Is(err, control.ErrNoSuchBucket) {
			return err
		}
	}
	return err
}

// SetBucketGrants replaces the ACL of bucket.
func (c *Client) SetBucketGrants(ctx context.Context, bucket *control.Bucket, grants []object.Grant) error {
	_, err := c.submitAsPrimary(ctx, control.SetBucketGrants{Bucket: bucket.GetReference(), Grants: grants})
	return err
}

// SetBucketCORS replaces the CORS rules of bucket.
func (c *Client) SetBucketCORS(ctx context.Context, bucket *control.Bucket, rules []control.CORSRule) error {
	_, err := c.submitAsPrimary(ctx, control.SetBucketCORS{Bucket: bucket.GetReference(), Rules: rules})
	return err
}

// SetBucketEncryption replaces the encryption configuration of bucket.
func (c *Client) SetBucketEncryption(ctx context.Context, bucket *control.Bucket, encryption control.BucketEncryption) error {
	_, err := c.submitAsPrimary(ctx, control.SetBucketEncryption{Bucket: bucket.GetReference(), Encryption: encryption})
	return err
}

// SetBucketTags replaces the tags of bucket.
func (c *Client) SetBucketTags(ctx context.Context, bucket *control.Bucket, tags []object.Pair) error {
	_, err := c.submitAsPrimary(ctx, control.SetBucketTags{Bucket: bucket.GetReference(), Tags: tags})
	return err
}

// BeginBucketDeletion sets Deleting on bucket and returns the updated Bucket. It
// returns ErrUndrained while an older epoch may still hold objects of it. A change of
// epoch clears Deleting, so the caller must fence and inspect the shards of an
// epoch that it acquires after this call.
func (c *Client) BeginBucketDeletion(ctx context.Context, bucket *control.Bucket) (*control.Bucket, error) {
	configuration, err := c.submitAsPrimary(ctx, control.BeginBucketDeletion{Bucket: bucket.GetReference()})
	if err != nil {
		return nil, err
	}
	deleting, err := configuration.FindBucket(bucket.GetReference())
	if err == nil && !deleting.Deleting {
		return nil, fmt.Errorf("%w: the deletion of bucket %q was aborted", control.ErrConflict, bucket.Name)
	}
	return deleting, err
}

// FinishBucketDeletion deletes the bucket that BeginBucketDeletion returned. It
// returns ErrConflict if Deleting has been cleared since. unfenced is the cluster
// in which some shard may lack the fence, or zero. See control.DeleteBucket for latestDate.
func (c *Client) FinishBucketDeletion(ctx context.Context, deleting *control.Bucket, unfenced topology.Site, latestDate int64) error {
	_, err := c.Submit(ctx, control.DeleteBucket{Bucket: deleting.GetReference(), DeletionRevision: deleting.DeletionRevision, Unfenced: unfenced, LatestDate: latestDate})
	return err
}

// FinishRepeatedDeletion is FinishBucketDeletion for a revived bucket. It also returns ErrConflict if the bucket is now kept.
func (c *Client) FinishRepeatedDeletion(ctx context.Context, deleting *control.Bucket, unfenced topology.Site, latestDate int64) error {
	_, err := c.Submit(ctx, control.DeleteBucket{Bucket: deleting.GetReference(), DeletionRevision: deleting.DeletionRevision, Unfenced: unfenced, LatestDate: latestDate, IsRepeated: true})
	if errors.Is(err, control.ErrConflict) {
		_ = c.AbortBucketDeletion(ctx, deleting) // If the abort fails, the coordinator clears Deleting after a timeout.
	}
	return err
}

// RecordDeletionFence records that every shard of cluster has logged the catalog revision.
func (c *Client) RecordDeletionFence(ctx context.Context, cluster topology.Site, revision uint64) error {
	_, err := c.Submit(ctx, control.RecordDeletionFence{Cluster: cluster, Revision: revision})
	return err
}

// AbortBucketDeletion clears Deleting on the bucket that BeginBucketDeletion returned.
func (c *Client) AbortBucketDeletion(ctx context.Context, deleting *control.Bucket) error {
	_, err := c.Submit(ctx, control.AbortBucketDeletion{Bucket: deleting.GetReference(), DeletionRevision: deleting.DeletionRevision})
	return err
}

// submitAsPrimary submits an S3 user's change, which only the primary accepts.
func (c *Client) submitAsPrimary(ctx context.Context, command control.Command) (*control.Configuration, error) {
	for {
		epoch, err := c.AcquireWrite(ctx)
		if err != nil {
			return nil, err
		}
		c.ReleaseWrite() // The control group orders the change; a switchover need not wait for it.
		configuration, err := c.submitInEpoch(ctx, command, epoch)
		if !errors.Is(err, control.ErrNotPrimary) {
			return configuration, err
		}
		// The epoch has ended. After a switchover, this node may be admitted to the next one.
		if _, err := c.Refresh(ctx); err != nil {
			return nil, err
		}
	}
}

// SetBucketPolicy replaces the policy of bucket. A nil replacement removes it.
func (c *Client) SetBucketPolicy(ctx context.Context, bucket *control.Bucket, replacement *policy.Policy) error {
	_, err := c.submitAsPrimary(ctx, control.SetBucketPolicy{Bucket: bucket.GetReference(), Policy: replacement})
	return err
}

// SetPublicAccessBlock replaces the public access block of bucket.
func (c *Client) SetPublicAccessBlock(ctx context.Context, bucket *control.Bucket, block control.PublicAccessBlock) error {
	_, err := c.submitAsPrimary(ctx, control.SetPublicAccessBlock{Bucket: bucket.GetReference(), Block: block})
	return err
}

// SetObjectOwnership replaces the ownership controls of bucket.
func (c *Client) SetObjectOwnership(ctx context.Context, bucket *control.Bucket, ownership control.ObjectOwnership) error {
	_, err := c.submitAsPrimary(ctx, control.SetObjectOwnership{Bucket: bucket.GetReference(), Ownership: ownership})
	return err
}

// SetBucketLifecycle replaces the lifecycle rules of bucket, and returns a configuration that has them.
func (c *Client) SetBucketLifecycle(ctx context.Context, bucket *control.Bucket, rules lifecycle.Rules, hasVaryingTransitionSize bool) (*control.Configuration, error) {
	return c.submitAsPrimary(ctx, control.SetBucketLifecycle{Bucket: bucket.GetReference(), Rules: rules, HasVaryingTransitionSize: hasVaryingTransitionSize})
}

// SetBucketVersioning sets the versioning state of bucket, and returns a configuration that has it.
func (c *Client) SetBucketVersioning(ctx context.Context, bucket *control.Bucket, status control.VersioningStatus) (*control.Configuration, error) {
	return c.submitAsPrimary(ctx, control.SetBucketVersioning{Bucket: bucket.GetReference(), Status: status})
}

// SetBucketNotifications replaces the notification rules of bucket.
func (c *Client) SetBucketNotifications(ctx context.Context, bucket *control.Bucket, rules notification.Rules) error {
	_, err := c.submitAsPrimary(ctx, control.SetBucketNotifications{Bucket: bucket.GetReference(), Rules: rules})
	return err
}
