package s3bench

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

func newOptions(endpoints ...string) Options {
	return Options{
		Endpoints: endpoints, Operations: ListOperations(), Sizes: []int64{1 << 10, maxSignedBodySize + 1},
		Concurrency: 4, Duration: 100 * time.Millisecond, MaxByteCount: 1 << 20,
	}
}

func TestRunTimesEveryOperationAndDeletesItsBucket(t *testing.T) {
	cluster := testcluster.Start(t, devcluster.Options{})
	options, root := newOptions(cluster.GetEndpoints(topology.ClusterA)...), cluster.GetConfig().Root
	options.Credentials = s3client.Credentials{AccessKeyID: root.AccessKey, SecretAccessKey: root.SecretKey}
	for _, options.IsVersioned = range []bool{false, true} {
		results, err := Run(t.Context(), options, t.Output())
		if err != nil || len(results) != len(options.Sizes)*len(options.Operations) {
			t.Fatalf("%d results, error %v", len(results), err)
		}
		for _, result := range results {
			if result.FailedCount > 0 || result.Latency.Count == 0 {
				t.Errorf("%+v", result)
			}
		}
		if buckets, err := cluster.NewClient(cluster.GetEndpoint()).ListBuckets(t.Context()); err != nil || len(buckets) > 0 {
			t.Errorf("buckets %v remain, error %v", buckets, err)
		}
	}
}

func TestRunRejectsAServerThatDiscardsBodies(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { _, _ = io.Copy(io.Discard, request.Body) }))
	defer server.Close()
	if _, err := Run(t.Context(), newOptions(server.URL), io.Discard); !errors.Is(err, errWrongBody) {
		t.Errorf("error %v, expected %v", err, errWrongBody)
	}
}

func TestRunReadsOnlyObjectsWhoseUploadSucceeded(t *testing.T) {
	var bodies sync.Map
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		stored, isStored := bodies.Load(request.URL.Path)
		switch {
		case request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, "/1"):
			response.WriteHeader(http.StatusServiceUnavailable)
		case request.Method == http.MethodPut:
			bodies.Store(request.URL.Path, body)
		case request.Method == http.MethodGet && isStored:
			_, _ = response.Write(stored.([]byte))
		case request.Method == http.MethodGet:
			response.WriteHeader(http.StatusNotFound)
		}
	}))
	defer server.Close()
	options := newOptions(server.URL)
	options.Operations, options.Sizes, options.MaxByteCount = []string{"put", "get"}, []int64{1 << 10}, 4<<10
	results, err := Run(t.Context(), options, io.Discard)
	if err != nil || len(results) != 2 || results[0].FailedCount != 1 || results[1].FailedCount != 0 || results[1].Latency.Count == 0 {
		t.Errorf("results %+v and error %v, expected one failed upload and no failed read", results, err)
	}
}
