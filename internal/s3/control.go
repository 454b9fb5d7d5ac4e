package s3

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/bucket/lifecycle"
	"github.com/epochstore/epochstore/internal/bucket/notification"
	"github.com/epochstore/epochstore/internal/bucket/policy"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/object"
)

// Control is the part of *controlrpc.Client that a Server uses.
type Control interface {
	GetConfiguration() *control.Configuration
	GetConfigurationAge() (age time.Duration, isKnown bool)
	Refresh(ctx context.Context) (*control.Configuration, error)
	WaitForCatalog(ctx context.Context) error
	ConfirmAdoption(ctx context.Context, configuration *control.Configuration) error
	DecryptSecret(key *control.AccessKey) (string, error)
	AuditUserFailure(entry control.AuditEntry)

	GetRole() controlrpc.RoleStatus
	IsPrimary() bool
	BeginRead(ctx context.Context) (controlrpc.RoleStatus, error)
	ConfirmRead(begun controlrpc.RoleStatus) controlrpc.RoleStatus
	WaitWithinLease(ctx context.Context, epoch object.Epoch, wait func(context.Context)) error
	HoldForwarding() bool
	ReleaseForwarding()

	CreateBucket(ctx context.Context, creation control.CreateBucket) error
	SetBucketCORS(ctx context.Context, bucket *control.Bucket, rules []control.CORSRule) error
	SetBucketEncryption(ctx context.Context, bucket *control.Bucket, encryption control.BucketEncryption) error
	SetBucketGrants(ctx context.Context, bucket *control.Bucket, grants []object.Grant) error
	SetBucketLifecycle(ctx context.Context, bucket *control.Bucket, rules lifecycle.Rules, hasVaryingTransitionSize bool) (*control.Configuration, error)
	SetBucketNotifications(ctx context.Context, bucket *control.Bucket, rules notification.Rules) error
	SetBucketObjectLock(ctx context.Context, change control.SetBucketObjectLock) (*control.Configuration, error)
	SetBucketPolicy(ctx context.Context, bucket *control.Bucket, replacement *policy.Policy) error
	SetBucketTags(ctx context.Context, bucket *control.Bucket, tags []object.Pair) error
	SetBucketVersioning(ctx context.Context, bucket *control.Bucket, status control.VersioningStatus) (*control.Configuration, error)
	SetObjectOwnership(ctx context.Context, bucket *control.Bucket, ownership control.ObjectOwnership) error
	SetPublicAccessBlock(ctx context.Context, bucket *control.Bucket, block control.PublicAccessBlock) error
}
