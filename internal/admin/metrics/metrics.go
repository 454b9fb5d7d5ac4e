// Package metrics exports one node's counters to Prometheus. Other packages keep
// plain counters; they are read only when a scrape arrives.
package metrics

import (
	"context"
	"maps"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/feed/notify"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/maintenance"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/pack/disk"
	"github.com/epochstore/epochstore/internal/pack/fragments"
	"github.com/epochstore/epochstore/internal/pack/packing"
	"github.com/epochstore/epochstore/internal/pack/packstore"
	"github.com/epochstore/epochstore/internal/replication"
	"github.com/epochstore/epochstore/internal/s3"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
)

// Sources holds the components of a node.
type Sources struct {
	Admin     *admin.Server
	Control   *controlrpc.Client
	Host      *multiraft.Host
	Log       *segmentlog.Log
	Store     *rowstore.Store
	Transport *transport.Transport

	GetStatus              func(context.Context) (*admin.Status, error)
	GetCertificateExpiries func() map[string]time.Time

	// The remaining components are nil on a witness.
	Disks         *disk.Set
	Packs         *packstore.Store
	Maintenance   *maintenance.Service
	Packing       *packing.Service
	Fragments     *fragments.Service
	Notifications *notify.Service
	Gateway       *gateway.Gateway
	Replication   *replication.Service
	S3            *s3.Server
}

// NewHandler returns the handler of /metrics. Every series has the labels node and site.
func NewHandler(sources Sources) http.Handler {
	registry := prometheus.NewRegistry()
	self := sources.Transport.GetSelf()
	prometheus.WrapRegistererWith(prometheus.Labels{"node": self.String(), "site": self.GetSite().String()}, registry).MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		collector{sources},
		sources.Host.GetStages(),
	)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

// collector is unchecked: its series depend on the shards that the node leads.
type collector struct{ sources Sources }

func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(metrics chan<- prometheus.Metric) {
	out := output{metrics: metrics}
	collectDiagnosis(out, c.sources)
	collectControl(out, c.sources.Control)
	collectShards(out, c.sources.Admin)
	collectRaft(out, c.sources.Host.GetStatistics())
	collectLog(out, c.sources.Log.GetStatistics())
	collectStore(out, c.sources.Store.GetStatistics())
	collectTransport(out, c.sources.Transport.GetStatistics())
	for name, expiry := range c.sources.GetCertificateExpiries() {
		out.withLabel("certificate", name).addGauge("certificate_expiry_timestamp_seconds", "When a certificate in use expires.", float64(expiry.Unix()))
	}
	if c.sources.S3 != nil {
		collectBuckets(out, c.sources.Admin)
		collectS3(out, c.sources.S3.GetStatistics())
		collectDisks(out, c.sources.Disks.ListStatuses())
		collectPackStore(out, c.sources.Packs.GetStatistics())
		collectPackMaintenance(out, c.sources.Fragments.GetStatistics())
		collectPacking(out, c.sources.Packing.GetStatistics())
		collectNotificationCounts(out, c.sources.Notifications)
		collectGateway(out, c.sources.Gateway.GetStatistics())
		collectLifecycle(out, c.sources.Maintenance.GetLifecycleStatistics())
		collectReplication(out, c.sources.Replication.GetStatistics())
	}
}

// output emits series with a fixed set of labels.
type output struct {
	metrics chan<- prometheus.Metric
	labels  prometheus.Labels
}

func (o output) withLabel(name, value string) output {
	labels := prometheus.Labels{name: value}
	maps.Copy(labels, o.labels)
	return output{metrics: o.metrics, labels: labels}
}

func (o output) newDescriptor(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("epochstore_"+name, help, nil, o.labels)
}

func (o output) addGauge(name, help string, value float64) {
	o.metrics <- prometheus.MustNewConstMetric(o.newDescriptor(name, help), prometheus.GaugeValue, value)
}

func (o output) addFlag(name, help string, isSet bool) {
	value := 0.0
	if isSet {
		value = 1
	}
	o.addGauge(name, help, value)
}

func (o output) addCounter(name, help string, value uint64) {
	o.addFloatCounter(name, help, float64(value))
}

func (o output) addFloatCounter(name, help string, value float64) {
	o.metrics <- prometheus.MustNewConstMetric(o.newDescriptor(name, help), prometheus.CounterValue, value)
}
