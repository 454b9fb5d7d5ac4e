package gateway

import (
	"context"
	"strconv"
	"strings"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
)

// The retained copies of a bucket outlast it. An operator names a deleted bucket "#ID", which is no valid bucket name.

// ParseDeletedBucket returns the ID in a name of the form "#ID".
func ParseDeletedBucket(name string) (id object.BucketID, isValid bool) {
	digits, hasPrefix := strings.CutPrefix(name, "#")
	number, err := strconv.ParseUint(digits, 10, 64)
	return object.BucketID(number), hasPrefix && err == nil && number > 0
}

// ResolveOperatorBucket is ResolveBucket, but also accepts "#ID". Such a Bucket serves only PurgePrefix and reads of retained copies.
func (g *Gateway) ResolveOperatorBucket(ctx context.Context, name string) (Bucket, error) {
	id, isDeleted := ParseDeletedBucket(name)
	if !isDeleted {
		return g.ResolveBucket(ctx, name)
	}
	configuration, err := g.control.Refresh(ctx)
	if err != nil {
		return Bucket{}, newUnavailableError(err)
	}
	if !configuration.HasDeletedBucket(id) {
		return Bucket{}, ErrNoSuchBucket
	}
	return Bucket{Bucket: &control.Bucket{ID: id, Name: name}, revision: configuration.CatalogRevision, isDeleted: true}, nil
}

// findCurrent returns the bucket that has the name of b in configuration, or nil.
func (b Bucket) findCurrent(configuration *control.Configuration) *control.Bucket {
	if b.isDeleted && configuration.HasDeletedBucket(b.ID) {
		return b.Bucket
	}
	return configuration.GetBucket(b.Name)
}
