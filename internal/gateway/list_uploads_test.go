package gateway

import (
	"context"
	"encoding/binary"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestUploadListingContinuesWithinOneKey(t *testing.T) {
	runHarness(t, func(h *harness) {
		const recordCount, openInterval = shard.MaxSkippedRecords + 1000, 8
		key, merge := h.bucket.makeKey("videos/key"), new(shard.Merge)
		for index := range uint64(recordCount) {
			var id object.UploadID
			binary.BigEndian.PutUint64(id[:], index)
			record := object.NewTombstone(object.Version{Epoch: 1, Sequence: 1})
			record.Content.Deleted = index%openInterval != 0
			merge.Offers = append(merge.Offers, shard.Offer{Key: key.MakeUploadKey(id), Record: record})
		}
		h.requireError(h.router.Propose(h.ctx, h.findAddress(topology.ClusterA, key), merge), nil)

		ctx, cancel := context.WithTimeout(h.ctx, time.Minute)
		defer cancel()
		if page := require.Value(h.ListUploads(ctx, h.bucket, ListQuery{Limit: 1000})); len(page.Uploads) != recordCount/openInterval || page.IsTruncated {
			t.Errorf("the page has %d uploads and IsTruncated = %t, expected all %d", len(page.Uploads), page.IsTruncated, recordCount/openInterval)
		}
		if page := require.Value(h.ListUploads(ctx, h.bucket, ListQuery{Delimiter: "/", Limit: 1000})); len(page.CommonPrefixes) != 1 {
			t.Errorf("the common prefixes are %q, expected videos/", page.CommonPrefixes)
		}
	})
}
