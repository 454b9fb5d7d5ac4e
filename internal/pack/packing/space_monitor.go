package packing

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/pack/packstore"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
)

const (
	spaceInterval, spaceIntervalWhenLow = time.Second, 250 * time.Millisecond
	// stallTimeout is the time after which garbage that has not shrunk counts as persistent.
	stallTimeout = time.Minute
	// reportDelay covers the time until the reports of the disks show the space of garbage that has been freed.
	reportDelay = 3 * time.Second
	// maxMeasuredPackCount bounds the dropped packs of one shard that count as garbage.
	maxMeasuredPackCount = 256
	// refusedCopyPeriod exceeds the interval of a sender's attempts, each of which renews it until the partial copy is dropped.
	refusedCopyPeriod = 20 * time.Second
)

// spaceState is the immutable result of one run of the spaceMonitor.
type spaceState struct {
	cluster                       packstore.ClusterSpace
	isFreeingUrgent, isThrottling bool
	isSharedLogShrinking          bool
	arePackDisksFull              bool
}

// spaceMonitor measures the node's garbage, and combines it with the other nodes' reports. See journal/space-admission.md.
type spaceMonitor struct {
	*Service
	logStall, packStall stallDetector
	// When the reports last made freeing urgent, and last showed a throttling log on the file system of a pack disk.
	urgentAt, logThrottlingAt time.Time
}

func (m *spaceMonitor) monitorSpace(ctx context.Context) {
	for {
		m.updateSpaceState()
		interval := spaceInterval
		if m.space.Load().isFreeingUrgent || m.options.Log.IsFillingDisk() {
			interval = spaceIntervalWhenLow
		}
		if wait.Sleep(ctx, interval) != nil {
			return
		}
	}
}

func (m *spaceMonitor) updateSpaceState() {
	packs, log := m.options.Packs, m.options.Log
	cluster, toleratedBytes := packs.GetClusterSpace(), uint64(m.getPackSize())
	if cluster.IsFreeingUrgent(toleratedBytes) {
		m.urgentAt = time.Now()
	}
	if cluster.HasThrottlingSharedLog() {
		m.logThrottlingAt = time.Now()
	}
	state := &spaceState{
		isSharedLogShrinking: time.Since(m.logThrottlingAt) < reportDelay,
		cluster:              cluster, isFreeingUrgent: time.Since(m.urgentAt) < reportDelay, isThrottling: cluster.IsThrottling(toleratedBytes), arePackDisksFull: packs.IsFull(),
	}
	m.space.Store(state)

	space, logDisk := log.GetSpace(), m.options.FindLogDisk()
	report := packstore.SpaceReport{
		LogDisk: logDisk.ID, LogDeficitBytes: space.GetDeficitBytes(), CanPack: m.canPackingFreeLog(),
	}
	persistentBytes := m.logStall.findStalledBytes(space.ExcessBytes, toleratedBytes, space.IsThrottling())
	if !report.CanPack {
		persistentBytes = max(persistentBytes, m.options.GetCompactedBytes())
	}
	log.SetPersistentBytes(persistentBytes)

	var garbageBytes uint64
	for _, group := range m.options.Host.ListGroups() {
		if !group.GetID().IsControl() && group.GetStatus().IsLeader {
			s := group.GetStateMachine().(*shard.Shard)
			if garbageBytes += measureDeadBytes(s); cluster.IsLow() {
				pendingBytes, stagedBytes := measureUnreferencedBytes(s)
				garbageBytes, report.StagedBytes = garbageBytes+pendingBytes, report.StagedBytes+stagedBytes
			}
			addHeldCopies(&report, s)
		}
	}
	report.GarbageBytes = garbageBytes - m.packStall.findStalledBytes(garbageBytes, toleratedBytes/smallPackDivisor, state.isFreeingUrgent)
	if refusedAt := m.copyRefusedAt.Load(); refusedAt != nil && report.StagedBytes > 0 {
		report.HasRefusedCopy = time.Since(*refusedAt) < refusedCopyPeriod
	}
	var packReserveBytes uint64
	if report.LogDisk != 0 {
		report.LogGarbageBytes = space.GarbageBytes
		report.PackingBytes, report.IsLogThrottling = space.GetPackingBudget(), log.GetSpace().IsThrottling()
		packReserveBytes = min(space.GetFreeBytes()-min(space.GetFreeBytes(), logDisk.AvailableBytes), space.TotalBytes/20)
	}
	log.SetPackReserveBytes(packReserveBytes)
	packs.SetSpaceReport(report)
}

// measureDeadBytes returns the bytes of a shard's packs, without parity, that urgent rewrites free. Those tasks report a failure of the index.
func measureDeadBytes(s *shard.Shard) uint64 {
	totals, _ := s.GetPackTotals()
	return uint64(max(0, totals.BodyBytes-totals.LiveBytes-int64(aggressivePolicy.maxShardDeadShare*float64(totals.BodyBytes))))
}

// measureUnreferencedBytes returns the size of the packs and blobs of a shard whose deletion is pending, and that of its incomplete content.
func measureUnreferencedBytes(s *shard.Shard) (pendingBytes, stagedBytes uint64) {
	byteCount, stagedByteCount, _ := s.SumUnreferencedBlobBytes()
	dropped, _ := s.ListDroppedPacks(maxMeasuredPackCount)
	for _, layout := range dropped {
		byteCount += layout.Size
	}
	return uint64(byteCount), uint64(stagedByteCount)
}

func addHeldCopies(report *packstore.SpaceReport, s *shard.Shard) {
	for _, hold := range s.ListHolds() {
		report.HeldBytes, report.HeldCopyCount = report.HeldBytes+uint64(hold.ByteCount), report.HeldCopyCount+uint64(hold.CopyCount)
	}
}

// stallDetector finds the part of a size that urgent work fails to free.
type stallDetector struct {
	stalledBytes uint64
	// referenceBytes is the size at progressAt, when it had last shrunk or was not urgent.
	referenceBytes uint64
	progressAt     time.Time
}

// findStalledBytes takes the current size. Only a decrease by more than minProgressBytes counts as progress.
func (d *stallDetector) findStalledBytes(sizeBytes, minProgressBytes uint64, isUrgent bool) uint64 {
	switch {
	case !isUrgent || d.progressAt.IsZero() || sizeBytes+minProgressBytes < d.referenceBytes:
		d.referenceBytes, d.progressAt = sizeBytes, time.Now()
	case time.Since(d.progressAt) >= stallTimeout:
		d.stalledBytes, d.referenceBytes, d.progressAt = sizeBytes, sizeBytes, time.Now()
	}
	d.referenceBytes, d.stalledBytes = max(d.referenceBytes, sizeBytes), min(d.stalledBytes, sizeBytes)
	return d.stalledBytes
}

// IsFreeingUrgent reports whether the cluster's garbage must be freed at once.
func (s *Service) IsFreeingUrgent() bool { return s.space.Load().isFreeingUrgent }

// ShouldDelayUpload reports whether an upload to the shard of group, which this node leads, must wait for space that is being freed.
// lacksSpace says that it would otherwise be refused. It does not block.
func (s *Service) ShouldDelayUpload(group *multiraft.Group, lacksSpace bool) bool {
	state := s.space.Load()
	if state.isThrottling || group.IsLogThrottling() {
		return true
	}
	return lacksSpace && (state.isFreeingUrgent || state.cluster.CanEvictionFreeLogs(group.GetStatus().Voters))
}

// ShouldDelayPack is ShouldDelayUpload for a user's pack, on any node.
func (s *Service) ShouldDelayPack(lacksSpace bool) bool {
	state := s.space.Load()
	// A report that is older than the refusal may also lack the garbage that caused it.
	return state.isThrottling || (lacksSpace && (!state.arePackDisksFull || state.isFreeingUrgent || state.isSharedLogShrinking || state.cluster.CanEvictionFreePacks()))
}

// AdmitContent reports whether the other cluster may send missingBytes of a content of which stagedBytes are stored.
// If not, no held copy is evicted until those have been dropped.
func (s *Service) AdmitContent(missingBytes, stagedBytes uint64) bool {
	canFit := s.space.Load().cluster.CanFitContent(missingBytes, stagedBytes)
	if !canFit && stagedBytes > 0 {
		s.copyRefusedAt.Store(new(time.Now()))
	}
	return canFit
}

// NeedsEviction reports whether the disks of the shard of group are full without garbage, and deleting held copies can change that.
func (s *Service) NeedsEviction(group *multiraft.Group) bool {
	state := s.space.Load()
	if state.isFreeingUrgent || state.isSharedLogShrinking || state.cluster.HasRefusedCopy() || group.IsLogThrottling() {
		return false
	}
	return (state.arePackDisksFull && state.cluster.CanEvictionFreePacks()) ||
		(group.GetShortage() != segmentlog.ShortageNone && state.cluster.CanEvictionFreeLogs(group.GetStatus().Voters))
}
