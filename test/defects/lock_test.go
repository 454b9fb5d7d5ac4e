//go:build defects

package defects_test

import "testing"

func TestKeySearchCatchesDefectsOfObjectLock(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		patch
		space, property string
	}{
		"an unsettled version is removed": {patch{
			"internal/shard/lock.go", "return !removesMarker && version", "return !isRemoval && !removesMarker && version",
		}, "holds", "lock"},
		"an unsettled version is locked": {patch{
			"internal/shard/lock.go", "return !removesMarker && version", "return isRemoval && !removesMarker && version",
		}, "shortening", "lock"},
		"the current version settles the others": {patch{
			"internal/gateway/lock.go", "bucket, write.GetReadKey(), 0)", "bucket, write.Key.GetObjectKey().MakeVersionKey(object.CurrentVersionID), 0)",
		}, "unshipped", "lock"},
		"a bucket with object lock is purged": {patch{
			"internal/gateway/lock.go", "return ErrPurgeOfLockedBucket", "return nil",
		}, "holds", "lock"},
		"enabling does not wait for earlier writes": {patch{
			"internal/s3/lock_configuration.go", "return r.server.gateway.AwaitBucketReplication(r.server.ctx, r.bucket, configuration)", "return nil",
		}, "enabling", "lock"},
		"lifecycle rules do not wait for the drain": {patch{
			"internal/maintenance/lifecycle.go", "undrainedKeys := configuration.FindUndrainedKeys(bucket);", "undrainedKeys := (control.UndrainedKeys{});",
		}, "lifecycle", "lock"},
		"a merge skips an edit of the lock": {patch{
			"internal/shard/merge.go", "if merged.Content.Lock != nil &&", "if false &&",
		}, "holds", "convergence"},
	} {
		t.Run(name, func(t *testing.T) {
			test.requireKeySearchFailure(t, "TestLockSearch/"+test.space, "violates "+test.property)
		})
	}
}
