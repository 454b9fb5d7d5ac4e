package gateway

import (
	"testing"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

func TestStaleNodeNeitherOverwritesNorHidesVersions(t *testing.T) {
	runHarness(t, func(h *harness) {
		require.Value(h.putData("key", []byte("null"), Condition{}))
		stale := h.control.GetConfiguration()
		h.control.setBucket(&control.Bucket{ID: h.bucket.ID, Name: testBucketName, Versioning: control.VersioningEnabled})
		h.requireError(h.FenceSettings(h.ctx, h.bucket, h.control.latest), nil)
		require.Value(h.putData("key", []byte("current"), Condition{}))
		h.control.known = stale
		h.requireError(getError(h.HeadObject(h.ctx, h.bucket, "key")), ErrBucketChanged)
		h.bucket = require.Value(h.ResolveBucket(h.ctx, testBucketName))
		if page := require.Value(h.ListVersions(h.ctx, h.bucket, ListQuery{Limit: 10})); len(page.Objects) != 2 {
			t.Errorf("the bucket has the versions %+v, expected 2", page.Objects)
		}
	})
}

func TestNullVersionStaysTheTargetWhenVersioningBegins(t *testing.T) {
	runHarness(t, func(h *harness) {
		require.Value(h.putData("key", []byte("null"), Condition{}))
		unversioned := h.bucket
		h.control.setBucket(&control.Bucket{ID: h.bucket.ID, Name: testBucketName, Versioning: control.VersioningEnabled})
		h.bucket = require.Value(h.refreshBucket(h.ctx, testBucketName))
		current := require.Value(h.putData("key", []byte("current"), Condition{})).Version

		h.requireError(getError(h.EditObject(h.ctx, unversioned, "key", Edit{Registers: object.ACLRegister, VersionID: object.NullVersionID}, Condition{})), ErrBucketChanged)
		h.requireError(getError(h.EditObject(h.ctx, unversioned, "key", Edit{Registers: object.HeadersRegister}, Condition{})), ErrBucketChanged)
		require.Value(h.DeleteVersion(h.ctx, unversioned, Deletion{Name: "key", VersionID: object.NullVersionID}))
		h.requireError(getError(h.HeadVersion(h.ctx, h.bucket, "key", object.NullVersionID)), ErrNoSuchVersion)
		if record := require.Value(h.HeadObject(h.ctx, h.bucket, "key")); record.GetLatestVersion() != current {
			t.Errorf("the current version was last changed at %s, expected %s", record.GetLatestVersion(), current)
		}
	})
}
