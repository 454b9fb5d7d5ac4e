package monitoring

import (
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

// sumSeries adds the series that begin with prefix over the nodes of site.
func (f *fixture) sumSeries(site topology.Site, prefix string) (sum float64) {
	pattern := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(prefix) + `.* (\S+)$`)
	for _, id := range f.ListNodes(site) {
		_, metrics := f.fetchPage(f.getAdminURL(id, "/metrics"))
		for _, match := range pattern.FindAllStringSubmatch(metrics, -1) {
			value, err := strconv.ParseFloat(match[1], 64)
			f.RequireNoError(err)
			sum += value
		}
	}
	return sum
}

func TestUsageAndLatencyMetrics(t *testing.T) {
	f := startFixture(t)
	endpoint := f.GetEndpoints(clusterA)[0]
	f.uploadObjects(clusterA, 20, "body")
	f.uploadObjects(clusterA, 2, "longer body")
	f.RequireNoError(f.NewClient(endpoint).RemoveObject(t.Context(), bucket, "key0", minio.RemoveObjectOptions{}))
	f.WaitUntilDrained()

	expected := shard.BucketUsage{Objects: 19, Bytes: int64(18*len("body") + len("longer body"))}
	for site, arguments := range map[topology.Site][]string{clusterA: {"usage"}, clusterB: {"usage", "b"}} {
		f.WaitUntil("the metrics cover every object", func() bool {
			return f.sumSeries(site, `epochstore_bucket_objects{bucket="photos"`) == float64(expected.Objects) &&
				f.sumSeries(site, `epochstore_bucket_bytes{bucket="photos"`) == float64(expected.Bytes) &&
				f.sumSeries(site, "epochstore_bucket_usage_shards") == float64(f.GetConfig().ShardCount)
		})
		if report, err := runJSON[admin.UsageReport](f, arguments...); err != nil || report.Cluster != site || report.Buckets[bucket] != expected {
			t.Errorf("%v returned %+v and error %v, expected %+v on cluster %s", arguments, report, err, expected, site)
		}
	}

	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, endpoint+"/missing/key", strings.NewReader("body"))
	f.RequireNoError(err)
	request.Header.Set("Expect", "100-continue")
	response, err := f.NewTransport().RoundTrip(request)
	f.RequireNoError(err)
	defer response.Body.Close()
	if seconds := f.sumSeries(clusterA, "epochstore_s3_request_duration_seconds_sum"); seconds <= 0 || seconds > testcluster.Timeout.Seconds() {
		t.Errorf("after a refused Expect, the latencies sum to %g s", seconds)
	}
}
