// Package stage measures where a user's write waits.
package stage

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Stage is one step on the path of a write.
type Stage uint8

// The stages, in order. All but Sync add up to the latency of a write.
const (
	Gateway     Stage = iota // From the complete body to the answer, without the wait for the shard: admission and leases.
	Send                     // To the shard's leader and back, without the time there.
	Queue                    // At the leader, until the command enters the log.
	Replication              // Until a quorum has synced it.
	Sync                     // The part of Replication in which a replica waits for its own disk.
	Apply                    // Until the leader has applied it.

	stageCount = iota
)

var stageNames = [stageCount]string{"gateway", "send", "queue", "replication", "sync", "apply"}

// Histograms holds one latency histogram per stage. A nil *Histograms discards its samples.
type Histograms struct {
	prometheus.Collector
	observers [stageCount]prometheus.Observer
}

// NewHistograms returns empty histograms.
func NewHistograms() *Histograms {
	vector := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "epochstore_write_stage_seconds",
		Help:    "Time that users' writes spend in each stage.",
		Buckets: prometheus.ExponentialBucketsRange(50e-6, 2, 32),
	}, []string{"stage"})
	histograms := &Histograms{Collector: vector}
	for index, name := range stageNames {
		histograms.observers[index] = vector.WithLabelValues(name)
	}
	return histograms
}

// Observe records that one write spent duration in stage.
func (h *Histograms) Observe(stage Stage, duration time.Duration) {
	if h != nil {
		h.observers[stage].Observe(duration.Seconds())
	}
}
