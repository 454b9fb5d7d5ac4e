package replication

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	progressInterval = time.Second
	// progressSampleCount bounds the window over which rates are averaged.
	progressSampleCount = 10
	// PeerSilenceLimit is the Progress.PeerSilence from which the peer counts as unreachable.
	PeerSilenceLimit = 10 * heartbeatInterval
)

// Progress describes the shipping of one shard. Its leader measures it, so every observer gets the same values.
type Progress struct {
	// PeerSilence is the time since the peer's last reply, or since the start of this leadership.
	PeerSilence time.Duration
	// RoundTrip is the shortest since the peer was last unreachable, or zero before its first reply.
	RoundTrip time.Duration
	Epochs    map[object.Epoch]EpochProgress
}

// EpochProgress describes the shipping of one epoch's changes.
type EpochProgress struct {
	// StagedBytes is the part of the backlog that the peer already holds as chunks of unfinished transfers.
	StagedBytes int64
	Shipping    Rate
	Shrinkage   Rate // Shipping, less the rate of new changes.
	// IdleDuration is the time for which the epoch has had a backlog and shipped none of it.
	IdleDuration time.Duration
}

// Rate is an amount per second.
type Rate struct{ Objects, Bytes float64 }

// Add returns the sum of r and other.
func (r Rate) Add(other Rate) Rate { return Rate{r.Objects + other.Objects, r.Bytes + other.Bytes} }

type epochSample struct {
	shard.EpochCounters
	stagedBytes int64
	activeAt    time.Time // The last sample at which the epoch advanced or had no backlog.
}

type progressSample struct {
	takenAt time.Time
	epochs  map[object.Epoch]epochSample
}

// progressMeter holds the measurements of one worker.
type progressMeter struct {
	mutex       sync.Mutex
	peerReplyAt time.Time
	roundTrip   time.Duration
	transfers   map[uint64]chunkTransfer // By the position of the deferred entry.
	samples     []progressSample         // Oldest first.
}

type chunkTransfer struct {
	deferred    *shard.DeferredEntry
	stagedBytes int64
}

func newProgressMeter() *progressMeter {
	return &progressMeter{peerReplyAt: time.Now(), transfers: map[uint64]chunkTransfer{}}
}

func (m *progressMeter) recordPeerReply(roundTrip time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	if now.Sub(m.peerReplyAt) >= PeerSilenceLimit {
		m.samples = nil // The outage must not lower the rates that follow it.
		m.roundTrip = roundTrip
	}
	m.peerReplyAt, m.roundTrip = now, min(cmp.Or(m.roundTrip, roundTrip), roundTrip)
}

func (m *progressMeter) getRoundTrip() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.roundTrip
}

// beginTransfer records that the peer holds all of size bytes except the missing chunks.
// deferred is nil for a repair, which is not part of the backlog.
func (m *progressMeter) beginTransfer(deferred *shard.DeferredEntry, size int64, missing []missingChunk) {
	if deferred == nil {
		return
	}
	size = min(size, deferred.Entry.Size) // The entry of a completed upload omits the parts that have shipped.
	for _, chunk := range missing {
		size -= chunk.size
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// What the peer already had is no part of the current rate.
	resumedBytes := max(0, size) - max(0, m.transfers[deferred.Entry.Position].stagedBytes)
	for _, sample := range m.samples {
		adjusted := sample.epochs[deferred.Entry.GetEpoch()]
		adjusted.stagedBytes += resumedBytes
		sample.epochs[deferred.Entry.GetEpoch()] = adjusted
	}
	m.transfers[deferred.Entry.Position] = chunkTransfer{deferred, size}
}

func (m *progressMeter) addStagedBytes(deferred *shard.DeferredEntry, byteCount int64) {
	if deferred == nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	position := deferred.Entry.Position
	m.transfers[position] = chunkTransfer{deferred, m.transfers[position].stagedBytes + byteCount}
}

// sumStagedBytes removes the transfers whose entries are settled, and sums the others by epoch.
// isDeferred may read the disk, so it runs without the mutex.
func (m *progressMeter) sumStagedBytes(isDeferred func(shard.Priority, uint64, object.Key) bool) map[object.Epoch]int64 {
	m.mutex.Lock()
	transfers := maps.Clone(m.transfers)
	m.mutex.Unlock()
	sums := map[object.Epoch]int64{}
	for position, transfer := range transfers {
		if entry := &transfer.deferred.Entry; isDeferred(transfer.deferred.Priority, position, entry.Key) {
			sums[entry.GetEpoch()] += min(max(0, transfer.stagedBytes), entry.Size)
			continue
		}
		m.mutex.Lock()
		delete(m.transfers, position)
		m.mutex.Unlock()
	}
	return sums
}

func (m *progressMeter) addSample(counters []shard.EpochCounters, stagedBytes map[object.Epoch]int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.samples = append(m.samples, m.newSampleLocked(counters, stagedBytes))
	m.samples = slices.Delete(m.samples, 0, max(0, len(m.samples)-progressSampleCount))
}

func (m *progressMeter) newSampleLocked(counters []shard.EpochCounters, stagedBytes map[object.Epoch]int64) progressSample {
	var previous progressSample
	if len(m.samples) > 0 {
		previous = m.samples[len(m.samples)-1]
	}
	sample := progressSample{takenAt: time.Now(), epochs: map[object.Epoch]epochSample{}}
	for _, current := range counters {
		before, after := previous.epochs[current.Epoch], epochSample{current, stagedBytes[current.Epoch], sample.takenAt}
		if before.BacklogObjects > 0 && after.SettledObjects == before.SettledObjects && after.stagedBytes <= before.stagedBytes {
			after.activeAt = before.activeAt
		}
		sample.epochs[current.Epoch] = after
	}
	return sample
}

func (m *progressMeter) measureProgress(counters []shard.EpochCounters, stagedBytes map[object.Epoch]int64) Progress {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	current := m.newSampleLocked(counters, stagedBytes)
	oldest := current
	if len(m.samples) > 0 {
		oldest = m.samples[0]
	}
	seconds := max(current.takenAt.Sub(oldest.takenAt), progressInterval).Seconds()
	progress := Progress{PeerSilence: time.Since(m.peerReplyAt), RoundTrip: m.roundTrip, Epochs: map[object.Epoch]EpochProgress{}}
	for epoch, after := range current.epochs {
		before := oldest.epochs[epoch]
		computeRate := func(objectCount, byteCount int64) Rate {
			return Rate{float64(objectCount) / seconds, float64(byteCount+after.stagedBytes-before.stagedBytes) / seconds}
		}
		progress.Epochs[epoch] = EpochProgress{
			StagedBytes:  after.stagedBytes,
			Shipping:     computeRate(after.SettledObjects-before.SettledObjects, after.SettledBytes-before.SettledBytes),
			Shrinkage:    computeRate(before.BacklogObjects-after.BacklogObjects, before.BacklogBytes-after.BacklogBytes),
			IdleDuration: current.takenAt.Sub(after.activeAt),
		}
	}
	return progress
}

func (w *worker) sampleProgress(context.Context) error {
	status, err := w.Shard.GetStatus()
	if err == nil {
		w.progress.addSample(status.Counters, w.progress.sumStagedBytes(w.Shard.HasDeferred))
	}
	return err
}

// MeasureProgress returns the Progress of a shard whose current counters are given.
// It is zero unless the node leads the shard.
func (s *Service) MeasureProgress(id topology.ShardID, counters []shard.EpochCounters) Progress {
	w := s.runner.GetWorker(id)
	if w == nil {
		return Progress{}
	}
	return w.progress.measureProgress(counters, w.progress.sumStagedBytes(w.Shard.HasDeferred))
}
