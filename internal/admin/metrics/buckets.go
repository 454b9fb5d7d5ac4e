package metrics

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochstore/epochstore/internal/admin"
)

func collectBuckets(out output, server *admin.Server) {
	usages, shardCount, err := server.SumLedUsage(context.Background())
	if err != nil {
		out.metrics <- prometheus.NewInvalidMetric(out.newDescriptor("bucket_objects", ""), err)
	}
	out.addGauge("bucket_usage_shards", "The shards that the node's bucket_objects and bucket_bytes cover.", float64(shardCount))
	for name, usage := range usages {
		out := out.withLabel("bucket", name)
		out.addGauge("bucket_objects", "Objects in the shards that the node leads.", float64(usage.Objects))
		out.addGauge("bucket_bytes", "Size of the objects in the shards that the node leads.", float64(usage.Bytes))
	}
}
