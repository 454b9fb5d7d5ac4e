package packstore

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/topology"
)

// A node slows its disks within a second when its users suffer, and every builder of the other cluster writes to it.
// No builder's own fragments would show that in time, so it asks the nodes. journal/noisy-receivers.md has the measurements.

const (
	delayProbeInterval = 100 * time.Millisecond
	// A node's weight in a placement is 1 / (1 + (delay / halfWeightDelay)²). With a strict order, all builders would choose the same nodes.
	halfWeightDelay = 40 * time.Millisecond
)

// delayTable holds the write delays of the other cluster's nodes. The zero value is empty.
type delayTable struct {
	mutex sync.Mutex
	nodes map[topology.NodeID]*nodeDelay
}

type nodeDelay struct {
	delay             time.Duration // The last probe's answer, plus its time beyond shortestRoundTrip.
	shortestRoundTrip time.Duration
	probedAt          time.Time
	isProbing         bool
}

// probeDelays keeps the delays of targets current until ctx ends.
func (s *Store) probeDelays(ctx context.Context, targets Targets) {
	for {
		for _, t := range targets.nodes {
			if s.delays.beginProbe(t.node) {
				s.options.Transport.CallAsync(t.node, transport.LaneRequest, methodWriteDelay, reportTimeout, func(reply []byte, err error) {
					s.delays.endProbe(t.node, reply, err)
				})
			}
		}
		if wait.Sleep(ctx, delayProbeInterval/2) != nil {
			return
		}
	}
}

// beginProbe reports whether a probe of node is due. The caller then calls endProbe.
func (t *delayTable) beginProbe(node topology.NodeID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.nodes == nil {
		t.nodes = map[topology.NodeID]*nodeDelay{}
	}
	if t.nodes[node] == nil {
		t.nodes[node] = new(nodeDelay)
	}
	entry := t.nodes[node]
	if entry.isProbing || time.Since(entry.probedAt) < delayProbeInterval {
		return false
	}
	entry.isProbing, entry.probedAt = true, time.Now()
	return true
}

func (t *delayTable) endProbe(node topology.NodeID, reply []byte, err error) {
	var answer writeDelay
	if err == nil {
		_, err = answer.UnmarshalMsg(reply)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry := t.nodes[node]
	if entry.isProbing, entry.delay = false, reportTimeout; err == nil {
		roundTrip := time.Since(entry.probedAt)
		entry.shortestRoundTrip = min(cmp.Or(entry.shortestRoundTrip, roundTrip), roundTrip)
		entry.delay = answer.Delay + roundTrip - entry.shortestRoundTrip
	}
}

// sortCandidates weights the order of View.listCandidates by the nodes' delays.
func (t *delayTable) sortCandidates(candidates []candidate) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	getKey := func(c candidate) float64 {
		var delay time.Duration
		if entry := t.nodes[c.node]; entry != nil {
			delay = entry.delay
		}
		ratio := float64(delay) / float64(halfWeightDelay)
		return c.sortKey * (1 + ratio*ratio)
	}
	slices.SortFunc(candidates, func(x, y candidate) int { return cmp.Compare(getKey(x), getKey(y)) })
}

func (s *Store) handleWriteDelay(request *transport.Request) {
	request.Reply(codec.Encode(&writeDelay{Delay: s.incoming.getWriteDelay()}))
}

// getWriteDelay returns the age of the oldest piece that has been received and not yet written.
func (t *incomingTable) getWriteDelay() (delay time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, stream := range t.streams {
		if !stream.takenReceivedAt.IsZero() {
			delay = max(delay, time.Since(stream.takenReceivedAt))
		}
	}
	return delay
}
