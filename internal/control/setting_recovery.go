package control

import "github.com/epochstore/epochstore/internal/release"

// SettingRevisions holds the CatalogRevision of the last change to each of these settings of a bucket.
type SettingRevisions struct {
	Grants            uint64 `json:"grants,omitempty"`
	CORS              uint64 `json:"cors,omitempty"`
	Policy            uint64 `json:"policy,omitempty"`
	PublicAccessBlock uint64 `json:"public_access_block,omitempty"`
	Ownership         uint64 `json:"ownership,omitempty"`
	Consistency       uint64 `json:"consistency,omitempty"`
	Feed              uint64 `json:"feed,omitempty"`
	Tags              uint64 `json:"tags,omitempty"`
	Durability        uint64 `json:"durability,omitempty"`
	Notifications     uint64 `json:"notifications,omitempty"`
	DefaultRetention  uint64 `json:"default_retention,omitempty"`
	Quota             uint64 `json:"quota,omitempty"`
	Encryption        uint64 `json:"encryption,omitempty"`
	// Creation is set by ConfirmBucketCreation.
	Creation uint64 `json:"creation,omitempty"`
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
	if merged := *current; merged.mergeSettings(lost) {
		c.changeCatalog(newBucketRow(merged))
	}
}

// mergeSettings takes each setting that lost has changed later than b, and reports whether there was one.
func (b *Bucket) mergeSettings(lost *Bucket) bool {
	previous := *b
	mergeSetting(&b.Grants, &b.Revisions.Grants, lost.Grants, lost.Revisions.Grants)
	mergeSetting(&b.CORS, &b.Revisions.CORS, lost.CORS, lost.Revisions.CORS)
	mergeSetting(&b.Policy, &b.Revisions.Policy, lost.Policy, lost.Revisions.Policy)
	mergeSetting(&b.PublicAccessBlock, &b.Revisions.PublicAccessBlock, lost.PublicAccessBlock, lost.Revisions.PublicAccessBlock)
	mergeSetting(&b.Ownership, &b.Revisions.Ownership, lost.Ownership, lost.Revisions.Ownership)
	mergeSetting(&b.IsStrict, &b.Revisions.Consistency, lost.IsStrict, lost.Revisions.Consistency)
	mergeSetting(&b.FeedID, &b.Revisions.Feed, lost.FeedID, lost.Revisions.Feed)
	mergeSetting(&b.Notifications, &b.Revisions.Notifications, lost.Notifications, lost.Revisions.Notifications)
	if len(b.Notifications) > 0 && b.FeedID == 0 { // A group that did not know the rules has disabled the feed.
		b.FeedID = b.Revisions.Feed
	}
	mergeSetting(&b.Durability, &b.Revisions.Durability, lost.Durability, lost.Revisions.Durability)
	mergeSetting(&b.Quota, &b.Revisions.Quota, lost.Quota, lost.Revisions.Quota)
	mergeSetting(&b.Encryption, &b.Revisions.Encryption, lost.Encryption, lost.Revisions.Encryption)
	mergeSetting(&b.Tags, &b.Revisions.Tags, lost.Tags, lost.Revisions.Tags)
	mergeSetting(&b.HasVaryingTransitionSize, new(b.LifecycleRevision), lost.HasVaryingTransitionSize, lost.LifecycleRevision)
	mergeSetting(&b.Lifecycle, &b.LifecycleRevision, lost.Lifecycle, lost.LifecycleRevision)
	mergeSetting(&b.Versioning, &b.VersioningRevision, lost.Versioning, lost.VersioningRevision)
	b.mergeObjectLock(lost)
	b.Revisions.Creation = max(b.Revisions.Creation, lost.Revisions.Creation)
	return b.Revisions != previous.Revisions || b.ObjectLock != previous.ObjectLock || b.LifecycleRevision != previous.LifecycleRevision || b.VersioningRevision != previous.VersioningRevision
}

// listSettingRevisions returns the revision of the last change to each setting, which is zero if there was none.
func (b *Bucket) listSettingRevisions() []uint64 {
	r := &b.Revisions
	return []uint64{r.Grants, r.CORS, r.Policy, r.PublicAccessBlock, r.Ownership, r.Consistency, r.Feed, r.Notifications, r.Durability, r.DefaultRetention, r.Quota, r.Encryption, r.Creation, b.LifecycleRevision, r.Tags, b.VersioningRevision}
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
