package upgrade

import (
	"encoding/json"
	"maps"
	"testing"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
)

// checkUsage requires the usage counters, which release 1.0.0 lacked, to cover every object.
func checkUsage(t *testing.T, cluster *testcluster.Cluster, objects map[string]objectState) {
	t.Helper()
	expected := map[string]shard.BucketUsage{"ann-bucket": {Objects: 1, Bytes: smallSize}}
	for _, state := range objects {
		expected["photos"] = expected["photos"].Add(shard.BucketUsage{Objects: 1, Bytes: int64(len(state.body))})
	}
	for _, site := range []string{"a", "b"} {
		var report admin.UsageReport
		cluster.WaitUntil("the objects are counted", func() bool {
			output, err := cluster.TryCommand("usage", site, "--json")
			return err == nil && json.Unmarshal([]byte(output), &report) == nil
		})
		maps.DeleteFunc(report.Buckets, func(_ string, usage shard.BucketUsage) bool { return usage == shard.BucketUsage{} })
		if !maps.Equal(report.Buckets, expected) {
			t.Errorf("the usage on cluster %s is %v, expected %v", site, report.Buckets, expected)
		}
	}
}
