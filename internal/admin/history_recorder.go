package admin

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	methodReadHistory transport.Method = 580

	// HistoryInterval is the time between two points of a history.
	HistoryInterval = 2 * time.Second
	// HistoryDuration is how long a node keeps its samples, in memory.
	HistoryDuration = time.Hour
)

// historySample describes one node over the HistoryInterval before takenAt.
type historySample struct {
	takenAt time.Time
	// Age is set for a response, so that the nodes' clocks need not agree.
	Age     time.Duration
	Traffic trafficCounters `json:",omitzero"`
	// Backlogs holds the unshipped objects of each shard that the node believed it led.
	Backlogs map[topology.ShardID]int64 `json:",omitempty"`
}

// historyRecorder holds a node's samples, oldest first.
type historyRecorder struct {
	mutex   sync.Mutex
	samples []historySample
}

// RecordHistory samples the node's traffic and backlog until ctx ends.
func (s *Server) RecordHistory(ctx context.Context) {
	ticker := time.NewTicker(HistoryInterval)
	defer ticker.Stop()
	previous := s.countTraffic()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		current, sample := s.countTraffic(), historySample{takenAt: time.Now(), Backlogs: s.listLocalBacklogs()}
		sample.Traffic.addIncrease(&previous, &current)
		s.history.addSample(sample)
		previous = current
	}
}

// listLocalBacklogs sends no message, so it may include a shard of which the node is a deposed leader.
func (s *Server) listLocalBacklogs() map[topology.ShardID]int64 {
	backlogs := map[topology.ShardID]int64{}
	for _, group := range s.options.Host.ListGroups() {
		if groupStatus := group.GetStatus(); !group.GetID().IsControl() && groupStatus.IsLeader {
			replica := group.GetStateMachine().(*shard.Shard)
			if status, err := replica.GetStatus(); err == nil && replica.IsReconciled(groupStatus.GetIncarnation()) {
				backlogs[topology.ShardID(group.GetID())] = status.BacklogObjects
			}
		}
	}
	return backlogs
}

func (h *historyRecorder) addSample(sample historySample) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.samples = append(h.samples, sample)
	h.samples = h.samples[max(0, len(h.samples)-int(HistoryDuration/HistoryInterval)):]
}

// readSamples returns the samples that are at most maxAge old.
func (h *historyRecorder) readSamples(_ context.Context, _ topology.NodeID, maxAge time.Duration) ([]historySample, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	first := len(h.samples)
	for first > 0 && time.Since(h.samples[first-1].takenAt) <= maxAge {
		first--
	}
	samples := slices.Clone(h.samples[first:])
	for index := range samples {
		samples[index].Age = time.Since(samples[index].takenAt)
	}
	return samples, nil
}
