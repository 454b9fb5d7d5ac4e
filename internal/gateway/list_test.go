package gateway

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func (h *harness) listAll(query ListQuery) (names []string) {
	for {
		page := require.Value(h.ListObjects(h.ctx, h.bucket, query))
		pageNames := page.CommonPrefixes
		for _, listed := range page.Objects {
			pageNames = append(pageNames, listed.Name)
		}
		if (page.IsTruncated && len(pageNames) != query.Limit) || len(pageNames) == 0 {
			h.t.Fatalf("page after %q has %d entries with limit %d", query.StartAfter, len(pageNames), query.Limit)
		}
		if names = append(names, slices.Sorted(slices.Values(pageNames))...); !page.IsTruncated {
			return names
		}
		query.StartAfter = page.LastName
	}
}

func TestListingPagesOverSkewedShardsAndLostNode(t *testing.T) {
	runHarness(t, func(h *harness) {
		var names []string
		for index := 0; len(names) < 200; index++ {
			// The first 150 names are on one shard, so its node's share of a page is too small.
			name := fmt.Sprintf("%d/%05d", len(names)/50, index)
			if len(names) >= 150 || topology.FindShard(h.bucket.makeKey(name), testShardCount) == 0 {
				names = append(names, name)
				require.Value(h.putData(name, nil, Condition{}))
			}
		}
		require.Value(h.DeleteObject(h.ctx, h.bucket, "4/tombstone", Condition{}))
		for _, isNodeLost := range []bool{false, true} {
			if nodes := h.control.GetConfiguration().GetReplicas(topology.ClusterA, 0); isNodeLost {
				h.network.Partition(nodes[:1], []topology.NodeID{nodes[1], nodes[2], gatewayNode})
			}
			for query, expected := range map[ListQuery][]string{
				{Limit: 100}:                                  names,
				{Limit: 7, Prefix: "3/"}:                      names[150:],
				{Limit: 1000, StartAfter: names[98]}:          names[99:],
				{Limit: 3, Delimiter: "/"}:                    {"0/", "1/", "2/", "3/"},
				{Limit: 1, Delimiter: "/", StartAfter: "1/0"}: {"2/", "3/"},
			} {
				if actual := h.listAll(query); !slices.Equal(actual, expected) {
					t.Fatalf("query %+v lists %q, expected %q", query, actual, expected)
				}
			}
		}
	})
}

func TestConcurrentListingsSeeTheirOwnWrites(t *testing.T) {
	runHarness(t, func(h *harness) {
		var clients sync.WaitGroup
		defer clients.Wait()
		for client := range 12 {
			clients.Go(func() {
				query := ListQuery{Prefix: fmt.Sprintf("albums/%d/", client), Limit: 1 + client}
				var expected []string
				for index := range 8 {
					expected = append(expected, fmt.Sprint(query.Prefix, index))
					require.Value(h.putData(expected[index], nil, Condition{}))
					if actual := h.listAll(query); !slices.Equal(actual, expected) {
						t.Errorf("query %+v lists %q, expected %q", query, actual, expected)
					}
				}
			})
		}
	})
}

func TestUploadsListByKeyAndStartTime(t *testing.T) {
	runHarness(t, func(h *harness) {
		var expected, actual []string
		for _, name := range []string{"a", "a", "a", "ab", "b/1", "b/2", "c"} {
			id := require.Value(h.CreateUpload(h.ctx, h.bucket, name, Metadata{}, object.Checksum{}, Condition{})).UploadID
			expected = append(expected, fmt.Sprint(name, id))
			time.Sleep(time.Millisecond)
		}
		expected = slices.Replace(expected, 4, 6, "b/")
		for query, isTruncated := (ListQuery{Delimiter: "/", Limit: 1}), true; isTruncated; {
			page := require.Value(h.ListUploads(h.ctx, h.bucket, query))
			actual = append(actual, page.CommonPrefixes...)
			for _, upload := range page.Uploads {
				actual = append(actual, fmt.Sprint(upload.Name, upload.ID))
			}
			query.StartAfter, query.StartAfterUpload, isTruncated = page.LastName, page.LastUpload, page.IsTruncated
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("listed %q, expected %q", actual, expected)
		}
	})
}
