package operator

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/epochstore/epochstore/internal/control"
)

// BucketDescription holds the settings of a bucket that concern an operator.
type BucketDescription struct {
	Name            string              `json:"name"`
	Owner           string              `json:"owner"` // The user's name.
	CreatedAt       time.Time           `json:"created_at"`
	Consistency     control.Consistency `json:"consistency"`
	Durability      control.Durability  `json:"durability"`
	HasFeed         bool                `json:"has_feed"`
	Quota           control.BucketSize  `json:"quota"`
	HasReachedQuota bool                `json:"has_reached_quota"`

	// The bucket's owner sets these through S3.
	ObjectLock       string                `json:"object_lock"` // The text of a control.ObjectLockState.
	DefaultRetention control.RetentionRule `json:"default_retention,omitzero"`
}

// BucketChange sets the fields of a BucketDescription that are not nil.
type BucketChange struct {
	Consistency              *control.Consistency
	Durability               *control.Durability
	HasFeed                  *bool
	QuotaBytes, QuotaObjects *int64
}

func describeBucket(configuration *control.Configuration, bucket *control.Bucket) BucketDescription {
	owner := configuration.GetUser(bucket.Owner) // A user who owns a bucket cannot be deleted.
	return BucketDescription{
		Name: bucket.Name, Owner: owner.Name, CreatedAt: bucket.CreatedAt,
		Consistency: bucket.GetConsistency(), Durability: bucket.GetDurability(), HasFeed: bucket.FeedID != 0,
		Quota: bucket.Quota, HasReachedQuota: bucket.HasReachedQuota(),
		ObjectLock: bucket.ObjectLock.String(), DefaultRetention: bucket.DefaultRetention,
	}
}

// ListBuckets returns every bucket in order of name.
func (o *Operator) ListBuckets(ctx context.Context) ([]BucketDescription, error) {
	configuration, err := o.DownloadCatalog(ctx)
	if err != nil {
		return nil, err
	}
	buckets := make([]BucketDescription, 0, configuration.CountBuckets())
	for bucket := range configuration.IterateBuckets() {
		buckets = append(buckets, describeBucket(configuration, bucket))
	}
	return buckets, nil
}

// ChangeBucket applies change to the named bucket. It returns once every node has either adopted the change or lost its lease.
func (o *Operator) ChangeBucket(ctx context.Context, name string, change BucketChange) (BucketDescription, error) {
	configuration, err := o.DownloadCatalog(ctx)
	if err != nil {
		return BucketDescription{}, err
	}
	bucket := configuration.GetBucket(name)
	if bucket == nil {
		return BucketDescription{}, fmt.Errorf("bucket %q does not exist", name)
	}
	description := describeBucket(configuration, bucket)
	var commands []control.Command
	if change.Consistency != nil {
		description.Consistency, commands = *change.Consistency, append(commands, control.SetBucketConsistency{Bucket: bucket.GetReference(), Consistency: *change.Consistency})
	}
	if change.Durability != nil {
		description.Durability, commands = *change.Durability, append(commands, control.SetBucketDurability{Bucket: bucket.GetReference(), Durability: *change.Durability})
	}
	if change.HasFeed != nil {
		description.HasFeed, commands = *change.HasFeed, append(commands, control.SetBucketFeed{Bucket: bucket.GetReference(), IsEnabled: *change.HasFeed})
	}
	if change.QuotaBytes != nil || change.QuotaObjects != nil {
		command := control.SetBucketQuota{Bucket: bucket.GetReference(), Bytes: change.QuotaBytes, Objects: change.QuotaObjects}
		description.Quota, commands = command.ApplyTo(bucket.Quota), append(commands, command)
		description.HasReachedQuota = description.HasReachedQuota && bucket.QuotaUsage.Reaches(description.Quota)
	}
	err = cmp.Or(description.Consistency.Validate(), description.Durability.Validate())
	for index := 0; index < len(commands) && err == nil; index++ {
		_, err = o.Submit(ctx, commands[index])
	}
	if err != nil {
		return BucketDescription{}, fmt.Errorf("change bucket %q: %w", name, err)
	}
	return description, nil
}
