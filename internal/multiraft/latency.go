package multiraft

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/topology"
)

// latencyWindowTicks is the period that Latencies describes.
const latencyWindowTicks = 10

// Latencies holds a node's mean latencies over the last second.
type Latencies struct {
	// RoundTrips covers the heartbeats to the followers of the shards that the node leads.
	// A round trip includes the wait for a processor at both ends, but no disk.
	RoundTrips map[topology.NodeID]time.Duration `json:"round_trips,omitempty"`
	// Sync is the wait for the log's disk. It is zero if the node wrote nothing.
	Sync time.Duration `json:"sync,omitempty"`
	// ProcessorWait is how late the ticks of the Raft loop began.
	ProcessorWait time.Duration `json:"processor_wait,omitempty"`
	// TrafficBytes is the load under which they were measured: the bytes that the node exchanged with other nodes for users.
	TrafficBytes uint64 `json:"traffic_bytes,omitempty"`
}

// GetLatencies returns the latest measurements. The caller must not modify their map.
func (h *Host) GetLatencies() Latencies { return *h.loop.latencies.published.Load() }

// latencyWindow holds the samples of the last ticks, the current tick first.
type latencyWindow [latencyWindowTicks]struct {
	sum         time.Duration
	sampleCount int
}

func (w *latencyWindow) addSample(latency time.Duration) {
	w[0].sum += latency
	w[0].sampleCount++
}

// endTick returns the window's mean and discards its oldest tick. Each tick with samples has
// the same weight, because a slow period yields fewer samples than a fast one.
func (w *latencyWindow) endTick() (mean time.Duration, hasSamples bool) {
	tickCount := 0
	for _, tick := range w {
		if tick.sampleCount > 0 {
			mean += tick.sum / time.Duration(tick.sampleCount)
			tickCount++
		}
	}
	copy(w[1:], w[:])
	clear(w[:1])
	return mean / time.Duration(max(tickCount, 1)), tickCount > 0
}

// latencyMeter measures Latencies on the Raft loop.
type latencyMeter struct {
	roundTrips map[topology.NodeID]*latencyWindow
	syncs      latencyWindow
	syncStarts []time.Duration // Of the syncs in progress, oldest first.
	// tickDelay is how late the current tick began. Its heartbeats leave that much later, as a request would.
	tickDelay     time.Duration
	tickDelays    latencyWindow
	trafficTotals [latencyWindowTicks + 1]uint64 // At the end of the last ticks, the latest first.
	published     atomic.Pointer[Latencies]
}

func newLatencyMeter() *latencyMeter {
	m := &latencyMeter{roundTrips: map[topology.NodeID]*latencyWindow{}}
	m.published.Store(&Latencies{})
	return m
}

func (m *latencyMeter) addRoundTrip(peer topology.NodeID, latency time.Duration) {
	if m.roundTrips[peer] == nil {
		m.roundTrips[peer] = new(latencyWindow)
	}
	m.roundTrips[peer].addSample(m.tickDelay + latency)
}

func (m *latencyMeter) beginSync(now time.Duration) { m.syncStarts = append(m.syncStarts, now) }

// endSyncs records the completion of all but the latest pendingCount syncs.
func (m *latencyMeter) endSyncs(pendingCount int, now time.Duration) {
	endedCount := len(m.syncStarts) - pendingCount
	for _, start := range m.syncStarts[:endedCount] {
		m.syncs.addSample(now - start)
	}
	m.syncStarts = slices.Delete(m.syncStarts, 0, endedCount)
}

func (m *latencyMeter) endTick(now time.Duration, traffic transport.Statistics) {
	if len(m.syncStarts) > 0 && now-m.syncStarts[0] > tickInterval { // A stalled disk completes no sync.
		m.syncs.addSample(now - m.syncStarts[0])
	}
	latencies := Latencies{RoundTrips: make(map[topology.NodeID]time.Duration, len(m.roundTrips))}
	copy(m.trafficTotals[1:], m.trafficTotals[:])
	m.trafficTotals[0] = traffic.ForegroundBytes
	latencies.TrafficBytes = m.trafficTotals[0] - m.trafficTotals[latencyWindowTicks]
	m.tickDelays.addSample(m.tickDelay)
	latencies.ProcessorWait, _ = m.tickDelays.endTick()
	latencies.Sync, _ = m.syncs.endTick()
	for peer, window := range m.roundTrips {
		if mean, hasSamples := window.endTick(); hasSamples {
			latencies.RoundTrips[peer] = mean
		} else {
			delete(m.roundTrips, peer)
		}
	}
	m.published.Store(&latencies)
}
