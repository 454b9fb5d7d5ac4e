package shard

import (
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

//msgp:vartuple state

// state is the fixed-size part of a shard, rewritten with every batch.
type state struct {
	Version  object.Version // The logged epoch and the last sequence issued in it.
	Revision uint64

	Dirty queue
	// Claimed divides the dirty list. Invariant: Dirty.Head <= Claimed <=
	// Dirty.Tail. A worker may have read the record of an entry below Claimed,
	// so only entries from Claimed on can absorb a new change.
	Claimed       uint64
	OldestDirty   ChangeStamp // Of the entry at Dirty.Head, if there is one.
	DeferredCount uint64      // Entries that wait for their content to be shipped.
	Counters      []EpochCounters

	Tombstones queue
	Stable     object.Version // No tombstone above it has been collected. It only rises.

	Copy CopyProgress

	Retention      []epochRetention
	ExpiredThrough object.Epoch // The highest epoch whose retention period has ended.

	ReconciledIncarnation uint32 // Of the latest FinishRestore.

	UsageCountedBelow []byte // Each BucketUsage covers the records below this row key. It is replaced, never modified.

	LatestKeyEdit object.Version // No key edit applies to content above it.

	Erasure Erasure

	FirstDeferred object.Version // While there are deferred entries, every change below it is shipped.

	Dates dateState

	SentinelsEnd uint64 // Once Tombstones.Head has reached it, no object needs settleKey.
	PendingCount int64  // The number of objects with pending offers.

	BoundEditsScannedBelow []byte // A row key; empty before the first ScanBoundEdits. It is replaced, never modified.

	Holds []Hold // In the order of their epochs.

	CeilingCount int64 // The number of objects with an accessCeiling.

	LastReplacementTime int64 // The last replacedState.Time that was stored. Outside its window, no write reads those states.
	RecentPurges        recentPurges

	EarlyEnd                uint64 // No dirty entry from this position on has an early result.
	CorrectedEnd            uint64 // See AcknowledgeEarly.
	VersionsSummarizedBelow []byte // Each versionSummary covers the records below this row key. It is replaced, never modified.
	// TrailingCount is a lower bound of the entries that were added to the dirty list after its last correction.
	TrailingCount uint64

	WriteClusterVersion release.ClusterVersion // The highest of any Write, or zero below release.VersionSettledKeys.
	BacklogStarts       []object.Version       // See recordBacklogStart. It is replaced, never modified.
	Feed                feedClock

	Digest        Digest
	DigestedBelow []byte // Digest covers the records below this row key. It is replaced, never modified.

	KnownChanges          knownChangeCounts
	LifetimesIndexedBelow []byte // Each lifetimeIndex covers the records below this row key. It is replaced, never modified.
	ShortHistoryLength    uint64 // Zero before the first IndexLifetimes.
	SettlementPassCount   int64  // The number of objects with a settlementPass.

	prefixes prefixSummary `msg:"-"` // It rarely changes, so it has a row of its own.
}

func newState() state {
	empty := queue{Head: 1, Tail: 1}
	return state{Dirty: empty, Claimed: 1, Tombstones: empty}
}

func (s *state) clone() *state {
	clone := *s
	clone.Counters = slices.Clone(s.Counters)
	clone.Retention = slices.Clone(s.Retention)
	clone.Holds = slices.Clone(s.Holds)
	return &clone
}

// observeEpochAndRevision records the epoch and catalog revision that a command carries.
func (s *state) observeEpochAndRevision(epoch object.Epoch, revision uint64) {
	if epoch > s.Version.Epoch {
		s.Dates.endEpoch(s.Version.Epoch)
		s.recordBacklogStart()
		s.Version = object.Version{Epoch: epoch}
	}
	s.Revision = max(s.Revision, revision)
}

func (s *state) raiseStable(stable object.Version) { s.Stable = object.MaxVersion(s.Stable, stable) }

// HoldsEpoch reports whether the shard may issue versions in its logged epoch.
func (s *Shard) HoldsEpoch() bool { return s.ownsEpoch(s.GetEpoch()) }

func (tx *transaction) holdsEpoch() bool { return tx.ownsEpoch(tx.state.Version.Epoch) }

func (s *Shard) ownsEpoch(epoch object.Epoch) bool {
	return epoch > 0 && topology.GetOwner(epoch) == s.cluster
}

func (c *AdvanceEpoch) apply(tx *transaction) (any, error) {
	tx.state.observeEpochAndRevision(c.Epoch, 0)
	return nil, nil
}
