package control

import "github.com/epochstore/epochstore/internal/release"

// SettingRevisions holds the CatalogRevision of the last change to each of these settings of a bucket.
type SettingRevisions struct {
	Grants            uint64 `json:"grants,omitempty"`
	CORS              uint64 `json:"cors,omitempty"`
	Policy            uint64 `json:"policy,omitempty"`
	PublicAccessBlock uint64 `json:"public_access_block,omitempty"`
	Ownership         uint64 `json:"ownership,omitempty"`
}

// getSettingRevision returns the revision of the change being applied. It is zero for a log entry of release 1.0.0, which stored none.
func (c *Configuration) getSettingRevision() uint64 {
	if c.ClusterVersion < release.MinClusterVersion {
		return 0
	}
	return c.CatalogRevision + 1
}

// recoverSettings merges the settings that a bucket had in a replaced control group. Like the registers of an object,
// each keeps its latest change, and every change since the forced failover is later than those of the replaced group.
func (c *Configuration) recoverSettings(lost *Bucket) {
	current := c.FindBucketByID(lost.ID)
	if current == nil {
		return
	}
	merged := *current
	mergeSetting(&merged.Grants, &merged.Revisions.Grants, lost.Grants, lost.Revisions.Grants)
	mergeSetting(&merged.CORS, &merged.Revisions.CORS, lost.CORS, lost.Revisions.CORS)
	mergeSetting(&merged.Policy, &merged.Revisions.Policy, lost.Policy, lost.Revisions.Policy)
	mergeSetting(&merged.PublicAccessBlock, &merged.Revisions.PublicAccessBlock, lost.PublicAccessBlock, lost.Revisions.PublicAccessBlock)
	mergeSetting(&merged.Ownership, &merged.Revisions.Ownership, lost.Ownership, lost.Revisions.Ownership)
	mergeSetting(&merged.Lifecycle, &merged.LifecycleRevision, lost.Lifecycle, lost.LifecycleRevision)
	mergeSetting(&merged.Versioning, &merged.VersioningRevision, lost.Versioning, lost.VersioningRevision)
	if merged.Revisions != current.Revisions || merged.LifecycleRevision != current.LifecycleRevision || merged.VersioningRevision != current.VersioningRevision {
		c.changeCatalog(newBucketRow(merged))
	}
}

func mergeSetting[T any](value *T, revision *uint64, other T, otherRevision uint64) {
	if otherRevision > *revision {
		*value, *revision = other, otherRevision
	}
}

// recoverRevocations removes the access keys that a replaced control group had revoked.
func (c *Configuration) recoverRevocations(keyIDs []string) {
	for _, id := range keyIDs {
		if c.GetAccessKey(id) != nil {
			c.removeAccessKey(id)
		}
	}
}
