package s3

import (
	"errors"
	"fmt"
	"math"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/auth"
	"github.com/epochstore/epochstore/internal/s3/s3error"
	"github.com/epochstore/epochstore/internal/s3/s3xml"
)

var (
	bucketNamePattern  = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]*[a-z0-9])?(\.[a-z0-9]([a-z0-9-]*[a-z0-9])?)*$`)
	createBucketSchema = s3xml.Schema{"CreateBucketConfiguration": {"LocationConstraint", "Tags"}, "Tags": {"Tag"}, "Tag": {"Key", "Value"}}
)

// createBucket accepts any LocationConstraint, as signatures may name any region.
func createBucket(r *request) error {
	if err := validateBucketName(r.bucketName); err != nil {
		return err
	}
	grants, _, err := r.parseACLHeaders(r.Headers, r.identity.User)
	if err != nil {
		return err
	}
	ownership := control.ObjectOwnership(r.Headers.Get(ownershipHeader))
	if err := checkBucketGrants(grants, r.identity.User, ownership); err != nil {
		return err
	}
	tags, err := r.readCreationTags()
	if err != nil {
		return err
	}
	hasObjectLock := strings.EqualFold(r.Headers.Get(bucketLockHeader), "true")
	creation := control.CreateBucket{Name: r.bucketName, Owner: r.identity.User, Grants: grants, Ownership: ownership, Tags: tags, HasObjectLock: hasObjectLock}
	if err := r.authorizeInitialSettings(&creation); err != nil {
		return err
	}
	if err := r.server.gateway.CheckWritable(r.server.ctx); err != nil {
		return err
	}
	if err := r.submitCreation(creation); err != nil {
		return err
	}
	r.addHeader("Location", "/"+r.bucketName)
	return nil
}

func (r *request) readCreationTags() ([]object.Pair, error) {
	document, err := r.readDocument("CreateBucketConfiguration", createBucketSchema, maxTaggingDocumentSize, r.Headers)
	if err != nil || document == nil || document.FindChild("Tags") == nil {
		return nil, err
	}
	if err := checkRepetitions(document, "Tag"); err != nil {
		return nil, err
	}
	return parseTagElements(document.FindChild("Tags").Children, maxBucketTagCount)
}

// submitCreation starts again if the user's existing bucket is deleted before it can be compared with the request.
func (r *request) submitCreation(creation control.CreateBucket) error {
	const maxAttemptCount = 4
	for range maxAttemptCount {
		err := r.server.control.CreateBucket(r.makeChangeContext(), creation)
		if !errors.Is(err, control.ErrBucketOwned) || r.server.options.Region != defaultRegion {
			return err
		}
		if err := r.confirmRepeatedCreation(creation); !errors.Is(err, gateway.ErrNoSuchBucket) {
			return err
		}
	}
	return fmt.Errorf("%w: bucket %q was deleted during each of %d attempts to create it", gateway.ErrUnavailable, r.bucketName, maxAttemptCount)
}

// confirmRepeatedCreation lets an owner create a bucket again, as Amazon S3 does
// in us-east-1. Amazon also resets the ACL. That case is refused here, because
// clients such as rclone create their bucket before every upload.
func (r *request) confirmRepeatedCreation(creation control.CreateBucket) error {
	bucket, err := r.server.gateway.ResolveBucket(r.server.ctx, r.bucketName)
	if err == nil && bucket.Owner != r.identity.User {
		return control.ErrBucketExists
	}
	if err == nil && !slices.Equal(bucket.Grants, creation.Grants) {
		return s3error.New(s3error.BucketAlreadyOwnedByYou, "You already own the bucket, and it has another ACL. Use PutBucketAcl to change it.")
	}
	if err == nil && creation.Ownership != "" && creation.Ownership != bucket.Ownership {
		return s3error.New(s3error.BucketAlreadyOwnedByYou, "You already own the bucket, and it has other ownership controls. Use PutBucketOwnershipControls to change them.")
	}
	if err == nil && len(creation.Tags) > 0 && !slices.Equal(auth.Fields(creation.Tags).Sorted(), auth.Fields(bucket.Tags).Sorted()) {
		return s3error.New(s3error.BucketAlreadyOwnedByYou, "You already own the bucket, and it has other tags. Use PutBucketTagging to change them.")
	}
	if err == nil && creation.HasObjectLock && !bucket.AcceptsLocks() {
		return s3error.New(s3error.BucketAlreadyOwnedByYou, "You already own the bucket, and it has no object lock. Use PutObjectLockConfiguration to enable it.")
	}
	return err
}

func validateBucketName(name string) error {
	if _, err := netip.ParseAddr(name); err == nil || len(name) < 3 || len(name) > 63 || !bucketNamePattern.MatchString(name) {
		return s3error.New(s3error.InvalidBucketName,
			"The bucket name %q is not a DNS name of 3 to 63 lower-case letters, digits, hyphens and dots.", name)
	}
	return nil
}

func deleteBucket(r *request) error {
	if err := r.beginDependentRead(); err != nil {
		return err
	}
	if err := r.server.gateway.DeleteBucket(r.makeChangeContext(), r.bucket); err != nil {
		return err
	}
	return r.sendNoContent()
}

// addBucketCheck wraps a handler that reads neither a shard nor the control
// group, so that it never answers for a deleted bucket.
func addBucketCheck(handle func(*request) error) func(*request) error {
	return func(r *request) error {
		if err := r.server.gateway.ConfirmBucket(r.server.ctx, r.bucket); err != nil {
			return err
		}
		return handle(r)
	}
}

// addBucketRefresh wraps a handler that reports a setting of the bucket, so that it reflects every completed change.
func addBucketRefresh(handle func(*request) error) func(*request) error {
	return func(r *request) error {
		if err := r.refreshBucket(); err != nil {
			return err
		}
		return handle(r)
	}
}

func headBucket(r *request) error {
	r.addHeader("x-amz-bucket-region", r.server.options.Region)
	return nil
}

// getBucketLocation answers anyone: every bucket has the same region, and
// clients ask before their first request for an object that they may read.
func getBucketLocation(r *request) error {
	xml := r.startXML("LocationConstraint")
	if r.server.options.Region != defaultRegion {
		xml.AddText(r.server.options.Region)
	}
	return r.sendXML()
}

func listBuckets(r *request) error {
	limit, err := parseCount(r.Query, "max-buckets", math.MaxInt32, math.MaxInt32)
	if err != nil {
		return err
	}
	if limit == 0 {
		return s3error.New(s3error.InvalidArgument, "max-buckets is 0; expected at least 1.")
	}
	configuration, err := r.server.gateway.RefreshCatalog(r.server.ctx)
	if err != nil {
		return err
	}
	prefix, token, region := r.Query.Get("prefix"), r.Query.Get("continuation-token"), r.Query.Get("bucket-region")
	var buckets []*control.Bucket
	for bucket := range configuration.IterateOwnedBuckets(r.identity.User, max(prefix, token+"\x00")) {
		if len(buckets) > limit || !strings.HasPrefix(bucket.Name, prefix) || (region != "" && region != r.server.options.Region) {
			break
		}
		buckets = append(buckets, bucket)
	}
	xml := r.startXML("ListAllMyBucketsResult")
	r.addUser("Owner", r.identity.User)
	xml.AddOptional("Prefix", strings.ToValidUTF8(prefix, ""))
	if len(buckets) > limit {
		buckets = buckets[:limit]
		xml.AddString("ContinuationToken", buckets[limit-1].Name)
	}
	xml.OpenElement("Buckets")
	for _, bucket := range buckets {
		xml.OpenElement("Bucket")
		xml.AddString("Name", bucket.Name)
		xml.AddTime("CreationDate", bucket.CreatedAt.UnixMilli())
		xml.AddString("BucketRegion", r.server.options.Region)
		xml.CloseElement()
	}
	return r.sendXML()
}

// refreshBucket makes r.bucket reflect every completed change, and authorizes
// the request against it again.
func (r *request) refreshBucket() error {
	if _, err := r.server.control.Refresh(r.server.ctx); err != nil {
		return err
	}
	return r.authorizeBucket()
}

// prepareBucketChange admits a change to the settings of r.bucket.
func (r *request) prepareBucketChange() error {
	if err := r.server.gateway.CheckWritable(r.server.ctx); err != nil {
		return err
	}
	return r.refreshBucket()
}
