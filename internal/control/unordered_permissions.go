package control

import (
	"reflect"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

// Format 1 has neither revisions nor tombstones. Where the catalogs of two control groups differ in a permission that
// release 1.0.0 wrote, nothing says which group changed it. The merge then takes the more restrictive state.

// maxClockSkew is the largest difference between two wall clocks that docs/guarantees.md assumes.
const maxClockSkew = 30 * time.Second

// keyOrder says whether an access key that only a new control group has was created before the fork.
type keyOrder int

const (
	keyAfterFork keyOrder = iota
	keyBeforeFork
	keyUnordered
)

// hasChangedSinceFork reports whether next, of a later generation, descends from an earlier catalog of the group of c.
func (c *Configuration) hasChangedSinceFork(next *Configuration) bool {
	generation := len(c.Forks)
	return slices.Equal(c.Forks, next.Forks[:generation]) && c.CatalogRevision > next.Forks[generation]
}

// orderFirstFormatKey orders the access key in a row of next, of which c has neither a row nor the creation revision.
func (c *Configuration) orderFirstFormatKey(row *catalogRow, next *Configuration) keyOrder {
	// Only its encryption gives a key of format 1 a Revision.
	hasCreationRevision := row.Revision != 0 && len(row.AccessKey.Ciphertext) == 0
	if hasCreationRevision || !c.hasFirstFormatRows() || !c.hasChangedSinceFork(next) {
		return keyAfterFork
	}
	forced := slices.IndexFunc(next.Epochs, func(record EpochRecord) bool { return record.Epoch > c.Epoch && record.Reason != ReasonSkipped })
	if forced < 0 {
		return keyBeforeFork // The forced epoch is still pending.
	}
	switch delay := row.AccessKey.CreatedAt.Sub(next.Epochs[forced].ActivatedAt); {
	case delay < -maxClockSkew:
		return keyBeforeFork
	case delay > maxClockSkew:
		return keyAfterFork
	}
	return keyUnordered
}

// restrictUnorderedSettings returns bucket, which is of c, with its ACL and CORS rules intersected with those in next
// wherever no revision orders the two. It returns nil if every such setting is equal in both.
//
// An intersection gets the CatalogRevision of c. That is below every change since the fork, so a node with
// a later catalog of the replaced group intersects again, and one with an earlier catalog changes nothing.
func (c *Configuration) restrictUnorderedSettings(bucket *Bucket, next *Configuration) *Bucket {
	current := next.FindBucketByID(bucket.ID)
	if current == nil || !c.hasChangedSinceFork(next) {
		return nil
	}
	isUnordered := func(ownRevision, currentRevision uint64) bool {
		isEarlierIntersection := next.Forks[len(c.Forks)] < currentRevision && currentRevision < c.CatalogRevision
		return ownRevision == 0 && (currentRevision == 0 || isEarlierIntersection)
	}
	restricted := *bucket
	if isUnordered(bucket.Revisions.Grants, current.Revisions.Grants) && !slices.Equal(bucket.Grants, current.Grants) {
		restricted.Grants, restricted.Revisions.Grants = object.IntersectGrants(current.Grants, bucket.Grants), c.CatalogRevision
	}
	if isUnordered(bucket.Revisions.CORS, current.Revisions.CORS) && !slices.EqualFunc(bucket.CORS, current.CORS, isSameCORSRule) {
		restricted.CORS, restricted.Revisions.CORS = intersectCORSRules(current.CORS, bucket.CORS), c.CatalogRevision
	}
	if restricted.Revisions == bucket.Revisions {
		return nil
	}
	return &restricted
}

func isSameCORSRule(x, y CORSRule) bool { return reflect.DeepEqual(x, y) }

// intersectCORSRules returns those of rules that limit has too.
func intersectCORSRules(rules, limit []CORSRule) (common []CORSRule) {
	for _, rule := range rules {
		if slices.ContainsFunc(limit, func(other CORSRule) bool { return isSameCORSRule(rule, other) }) {
			common = append(common, rule)
		}
	}
	return common
}

// ListUnorderedPermissions returns the access keys that the merge of c into next revokes, and the buckets
// whose ACL or CORS rules it intersects, because it cannot order their two states. next must have its Catalog.
func (c *Configuration) ListUnorderedPermissions(next *Configuration) (keyIDs, bucketNames []string) {
	if next.ClusterVersion >= release.VersionKeyUnits {
		return nil, nil
	}
	lost := c.FindLostBuckets(next)
	for _, id := range lost.RevokedKeyIDs {
		row := new(next.getRow(kindAccessKey, id))
		if !c.hasRecordedRevocation(row) && c.orderFirstFormatKey(row, next) == keyUnordered {
			keyIDs = append(keyIDs, id)
		}
	}
	for _, bucket := range lost.Buckets {
		if c.restrictUnorderedSettings(c.FindBucketByID(bucket.ID), next) != nil {
			bucketNames = append(bucketNames, bucket.Name)
		}
	}
	return keyIDs, bucketNames
}
