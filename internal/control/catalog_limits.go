package control

import (
	"slices"

	"github.com/epochstore/epochstore/internal/release"
)

// Limits on the catalog, which every node holds in memory.
const (
	MaxBucketCount       = 150_000
	MaxUserCount         = 150_000
	MaxAccessKeysPerUser = 4
	// BucketSettingsAllowance is the size of the settings that any bucket may have.
	// What exceeds it counts against MaxExcessSettingsSize, which all buckets share.
	BucketSettingsAllowance = 1 << 10
	MaxExcessSettingsSize   = 64 << 20

	// initialVersionCountLimit is MaxBucketCount and MaxUserCount for the log of release 1.0.0.
	initialVersionCountLimit = 10_000
)

func (c *Configuration) isAtLimit(kind rowKind, limit int) bool {
	if c.ClusterVersion == release.VersionInitial {
		limit = initialVersionCountLimit
	}
	return c.totals.rowCounts[kind] >= limit
}

// checkSettingsSize returns an error if storing bucket would take the catalog beyond MaxExcessSettingsSize.
func (c *Configuration) checkSettingsSize(bucket *Bucket) error {
	growth := bucket.getExcessSettingsSize() - c.GetBucket(bucket.Name).getExcessSettingsSize()
	if growth <= 0 || c.totals.excessSettingsSize+growth <= MaxExcessSettingsSize || c.ClusterVersion == release.VersionInitial {
		return nil
	}
	return newInvalidError("the ACL, policy, tags, CORS rules and lifecycle rules of bucket %q take %d bytes; each bucket may use %d, and the further %d that all buckets share are in use",
		bucket.Name, bucket.getSettingsSize(), BucketSettingsAllowance, MaxExcessSettingsSize)
}

// getSettingsSize approximates the memory of Grants, CORS, Policy, Tags and Lifecycle.
// Commands are refused by it, so it is part of the log's format.
func (b *Bucket) getSettingsSize() (size int) {
	const grantOverhead, ruleOverhead, stringOverhead = 24, 128, 16
	const parsedPolicyFactor = 2
	size = parsedPolicyFactor*len(b.Policy.GetDocument()) + b.Notifications.GetSize()
	for _, rule := range b.Lifecycle {
		size += ruleOverhead + len(rule.ID) + len(rule.Filter.Prefix)
		for _, tag := range rule.Filter.Tags {
			size += 2*stringOverhead + len(tag.Name) + len(tag.Value)
		}
	}
	for _, tag := range b.Tags {
		size += 2*stringOverhead + len(tag.Name) + len(tag.Value)
	}
	for _, grant := range b.Grants {
		size += grantOverhead + len(grant.Grantee)
	}
	for _, rule := range b.CORS {
		size += ruleOverhead + len(rule.ID)
		for _, value := range slices.Concat(rule.AllowedOrigins, rule.AllowedMethods, rule.AllowedHeaders, rule.ExposeHeaders) {
			size += stringOverhead + len(value)
		}
	}
	return size
}

// getExcessSettingsSize is zero if b is nil.
func (b *Bucket) getExcessSettingsSize() int {
	if b == nil {
		return 0
	}
	return max(0, b.getSettingsSize()-BucketSettingsAllowance)
}
