package workload

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// Each key has one upload, and the servers list a further version beneath it, and an old object.
func TestFinalVersionsOfEveryKeyAreListedThroughAllNodes(t *testing.T) {
	const keyCount, nodeCount = 200, 2
	for _, oldObjectCount := range []int{1, keyCount * entriesPerListingCost, 50_000_000} {
		options := Options{
			Endpoints: map[topology.Site][]string{}, Bucket: "bucket",
			Client: s3client.Options{Timeout: time.Minute, Credentials: s3client.Credentials{AccessKeyID: "id", SecretAccessKey: "secret"}},
		}
		var requestCounts [nodeCount]atomic.Int64
		for _, cluster := range topology.Clusters {
			for nodeIndex := range nodeCount {
				server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					requestCounts[nodeIndex].Add(1)
					writer.Header().Set("X-Epochstore-Cluster", cluster.String())
					prefix, entries := request.URL.Query().Get("prefix"), ""
					for key := range uint32(keyCount) {
						if name := GetScatteredKeyName(key); strings.HasPrefix(name, prefix) {
							for index, etag := range []string{"current", "further", emptyETag} {
								entries += fmt.Sprintf("<Version><Key>%s</Key><VersionId>%d</VersionId><ETag>%s</ETag><IsLatest>%t</IsLatest></Version>", name, index, etag, index == 0)
							}
						}
					}
					fmt.Fprintf(writer, "<ListVersionsResult>%s</ListVersionsResult>", entries)
				}))
				t.Cleanup(server.Close)
				options.Endpoints[cluster] = append(options.Endpoints[cluster], server.URL)
			}
		}
		driver := require.Value(NewDriver(options))
		for key := range uint32(keyCount) {
			driver.history.Append(history.Operation{Kind: history.Put, Key: key, Outcome: history.Succeeded})
		}

		final := require.Value(driver.ListFinalVersions(t.Context(), oldObjectCount))
		expected := []history.ListedVersion{
			{ID: history.HashVersionText([]byte("0")), ETag: history.HashVersionText([]byte("current")), IsLatest: true},
			{ID: history.HashVersionText([]byte("1")), ETag: history.HashVersionText([]byte("further"))},
		}
		for _, cluster := range topology.Clusters {
			for key := range keyCount {
				if listed := final.Listed[cluster][key]; !slices.Equal(listed, expected) {
					t.Fatalf("with %d old objects, key %d on cluster %v has the versions %v, expected %v", oldObjectCount, key, cluster, listed, expected)
				}
			}
		}
		for nodeIndex := range nodeCount {
			if requestCounts[nodeIndex].Load() == 0 {
				t.Errorf("with %d old objects, node %d got no request", oldObjectCount, nodeIndex)
			}
		}
	}
}
