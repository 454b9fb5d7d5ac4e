package gateway

import (
	"fmt"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestPurgeIsRefusedOnlyIfNoShardAppliedIt(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.control.isFenced.Store(true)
		h.requireError(getError(h.PurgePrefix(h.ctx, h.bucket, "alice/")), ErrNotPrimary)
		h.control.isFenced.Store(false)
		h.requireError(h.router.Propose(h.ctx, shardrpc.Address{Cluster: topology.ClusterA}, &shard.AdvanceEpoch{Epoch: 2}), nil)
		h.requireError(getError(h.PurgePrefix(h.ctx, h.bucket, "alice/")), ErrOutcomeUnknown)
	})
}

// mergeTombstones stores count tombstones under prefix in shard 0, whatever their names hash to.
func (h *harness) mergeTombstones(prefix string, count int) {
	var offers []shard.Offer
	for index := range count {
		offers = append(offers, shard.Offer{Key: h.bucket.makeKey(fmt.Sprint(prefix, index)), Record: object.NewTombstone(object.Version{Epoch: 1, Sequence: 1})})
	}
	for batch := range slices.Chunk(offers, 4096) {
		h.requireError(h.router.Propose(h.ctx, shardrpc.Address{Cluster: topology.ClusterA}, &shard.Merge{Offers: batch}), nil)
	}
}

func TestListingContinuesPastMoreTombstonesThanOneRequestReads(t *testing.T) {
	runHarness(t, func(h *harness) {
		for _, prefix := range []string{"b/", "c/"} {
			h.mergeTombstones(prefix, shard.MaxSkippedRecords+10)
		}
		for _, name := range []string{"a", "c/last", "d"} {
			require.Value(h.putData(name, nil, Condition{}))
		}
		for range 2 { // The second listing skips the ranges that the first has read.
			page := require.Value(h.ListObjects(h.ctx, h.bucket, ListQuery{Delimiter: "/", Limit: 2}))
			if len(page.Objects) != 1 || !slices.Equal(page.CommonPrefixes, []string{"c/"}) || !page.IsTruncated {
				t.Fatalf("page = %+v, expected a, c/ and more", page)
			}
		}
	})
}

func TestPartIsCopiedToNewPrimary(t *testing.T) {
	runHarness(t, func(h *harness) {
		id, key := object.UploadID{1}, h.bucket.makeKey("video")
		var upload object.Record
		upload.SetVersions(object.AllRegisters, object.Version{Epoch: 1, Sequence: 1})
		shipped := &shard.Merge{Offers: []shard.Offer{{Key: key.MakeUploadKey(id), Record: upload}}}
		h.requireError(h.router.Propose(h.ctx, h.findAddress(topology.ClusterB, key), shipped), nil)

		data := makeData(object.ChunkSize + 1)
		part := require.Value(h.UploadPart(h.ctx, h.bucket, key.Name, id, 1, newBody(data, func() error {
			h.control.update(func(next *control.Configuration) { next.Epoch = 2 })
			return getError(h.control.Refresh(h.ctx))
		}))).Part
		request := shardrpc.UploadRequest{Key: key, ID: id, PartLimit: 2} // A forwarded ListParts would wait for replication, which does not run.
		if stored := require.Value(h.readUpload(h.ctx, h.bucket, request)).Parts; len(stored) != 1 || stored[0].MD5 != part.MD5 {
			t.Fatalf("the new primary has the parts %+v, expected %+v", stored, part)
		}
	})
}
