package metrics

import (
	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/feed/notify"
)

func collectNotificationCounts(out output, service *notify.Service) {
	deliveredCount, failureCount := service.GetCounts()
	out.addCounter("notification_events_total", "Events that notification targets have acknowledged.", deliveredCount)
	out.addCounter("notification_failures_total", "Failed attempts to deliver events.", failureCount)
}

func collectNotificationLags(out output, reports []admin.ShardReport) {
	for _, status := range admin.SumNotifications(reports) {
		out := out.withLabel("bucket", status.Bucket).withLabel("target", status.Target)
		out.addGauge("notification_lag_events", "Undelivered entries of the feed in the shards that the node leads.", float64(status.LagEvents))
		out.addGauge("notification_lag_seconds", "The age of the oldest undelivered event in those shards.", status.LagSeconds)
	}
}
