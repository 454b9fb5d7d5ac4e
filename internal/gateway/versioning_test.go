package gateway

import (
	"testing"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/tools/require"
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
