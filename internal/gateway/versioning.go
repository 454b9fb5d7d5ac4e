package gateway

import (
	"context"
	"errors"
	"fmt"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
)

// ErrNoSuchVersion is the ErrNoSuchKey of a request with a version ID.
var ErrNoSuchVersion = fmt.Errorf("%w with that version ID", ErrNoSuchKey)

// DeleteMarkerError is the ErrNoSuchKey of a request that found a delete marker.
type DeleteMarkerError struct {
	VersionID  string
	Version    object.Version
	IsNamed    bool  // The request had the marker's version ID.
	ModifiedAt int64 // Unix milliseconds; set only by a read.
}

func (*DeleteMarkerError) Error() string { return ErrNoSuchKey.Error() }
func (*DeleteMarkerError) Unwrap() error { return ErrNoSuchKey }

// FenceSettings makes every later write follow the settings that bucket has in configuration. Otherwise a node that has
// yet to learn of them would overwrite an object although versioning is enabled, or apply a deleted lifecycle rule.
func (g *Gateway) FenceSettings(ctx context.Context, bucket Bucket, configuration *control.Configuration) error {
	if _, err := g.fenceBucket(ctx, configuration.GetPrimary(), bucket.ID, configuration.CatalogRevision-1); err != nil {
		return fmt.Errorf("%w: the setting did not reach every shard: %s", ErrOutcomeUnknown, err.Error())
	}
	return nil
}

// FormatVersionID returns the S3 version ID of a version of the named object.
func (b Bucket) FormatVersionID(name string, id object.VersionID) string {
	return b.makeKey(name).FormatVersionID(id)
}

// ParseVersionID reverses FormatVersionID.
func (b Bucket) ParseVersionID(name, text string) (object.VersionID, error) {
	return b.makeKey(name).ParseVersionID(text)
}

// isOnlyVersion reports whether id selects the one version that an object of an unversioned bucket has.
func (b Bucket) isOnlyVersion(id object.VersionID) bool {
	return !b.IsVersioned() && (id == object.CurrentVersionID || id == object.NullVersionID)
}

// makeVersionKey returns the key with which a shard reads a version of the named object.
func (b Bucket) makeVersionKey(name string, id object.VersionID) object.Key {
	if b.isOnlyVersion(id) {
		return b.makeKey(name)
	}
	return b.makeKey(name).MakeVersionKey(id)
}

// newMissingError returns the error of a request for version id that found no content. found may be zero.
func (b Bucket) newMissingError(name string, id object.VersionID, found object.VersionInfo, modifiedAt int64) error {
	switch isNamed := id != object.CurrentVersionID; {
	case found.Flags.IsDeleteMarker():
		return &DeleteMarkerError{VersionID: b.FormatVersionID(name, found.GetID()), Version: found.Version, IsNamed: isNamed, ModifiedAt: modifiedAt}
	case isNamed && !b.isOnlyVersion(id):
		return ErrNoSuchVersion
	}
	return ErrNoSuchKey
}

// MayHaveVersions reports whether bucket is versioned, or a forced failover may have missed that it is.
func (g *Gateway) MayHaveVersions(bucket Bucket) bool {
	return bucket.IsVersioned() || g.control.GetConfiguration().HasUndrainedSkippedEpoch()
}

// commitToVersion commits a delete or an edit of version id.
func (g *Gateway) commitToVersion(ctx context.Context, bucket Bucket, write *pendingWrite, id object.VersionID) (WriteResult, error) {
	name := write.Key.Name
	write.hasVersionID = id != object.CurrentVersionID
	if write.hasVersionID && (!bucket.isOnlyVersion(id) || (write.Operation == shard.OperationDelete && g.MayHaveVersions(bucket))) {
		write.Key, write.Versioning = write.Key.MakeVersionKey(id), shard.VersioningExact
	}
	bucket.namesNullVersion = id == object.NullVersionID
	result, err := g.commitAfterPullingMissing(ctx, bucket, write, name, id)
	if result.Target != nil && errors.Is(err, ErrNoSuchKey) {
		err = bucket.newMissingError(name, id, *result.Target, 0)
	}
	return result, err
}
