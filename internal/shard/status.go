package shard

import (
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

//msgp:vartuple Status

// Status summarizes a shard's replication state. Callers must not modify Counters or Holds.
type Status struct {
	Version object.Version // The logged epoch and the last sequence issued in it.
	// Shipped is the version through which the peer has merged everything that
	// this shard has issued or can still issue. Epoch e is drained on this shard
	// if its owner's Shipped is at or above e.GetEndVersion().
	Shipped object.Version
	Stable  object.Version // Tombstones at or below it are collected.

	BacklogObjects  int64 // Dirty and deferred entries; an object can have several.
	BacklogBytes    int64
	DeferredObjects int64       // The part of BacklogObjects that waits for its content to be shipped.
	OldestChange    ChangeStamp // Of the backlog; zero if there is none.
	Counters        []EpochCounters

	Tombstones int64 // An upper bound.

	// PeerIncarnation is the incarnation of the other cluster that the shard
	// ships to. That cluster holds a complete copy unless IsCopying is set.
	PeerIncarnation uint64
	IsCopying       bool

	// LatestDate is the latest Last-Modified that the shard has seen, in Unix milliseconds. It is zero before release.VersionKeyUnits.
	LatestDate            int64
	LatestDateBeforeEpoch int64             // LatestDate when the shard entered Version.Epoch.
	EarlierDates          []DateBeforeEpoch // The same for earlier epochs.

	RetainedCopyCount int64 // Of superseded changes.
	Holds             []Hold

	// ShippedCorrections says that every delete and edit that needs no body has been offered and answered.
	// A removal among them may still await further offers: see MayHaveDeferredRemoval.
	ShippedCorrections bool
}

// GetEarlierSeconds returns EarlierDates by epoch, in Unix seconds.
func (s Status) GetEarlierSeconds() map[object.Epoch]int64 {
	seconds := make(map[object.Epoch]int64, len(s.EarlierDates))
	for _, entry := range s.EarlierDates {
		seconds[entry.Epoch] = entry.Date / 1000
	}
	return seconds
}

// GetStatus returns the status of the applied state.
func (s *Shard) GetStatus() (Status, error) {
	// Entries move from the dirty list to a deferred list, so reading the lists
	// in that order misses none.
	state := s.published.Load()
	status := Status{
		Version:         state.Version,
		Stable:          state.Stable,
		DeferredObjects: int64(state.DeferredCount),
		Counters:        state.Counters,
		Tombstones:      int64(s.GetTombstoneCount()),
		PeerIncarnation: state.Copy.PeerIncarnation,

		LatestDate:            state.Dates.Latest,
		LatestDateBeforeEpoch: state.Dates.LatestBeforeEpoch,
		EarlierDates:          state.Dates.Earlier,

		RetainedCopyCount: s.CountRetainedCopies(),
		Holds:             state.Holds,
	}
	for _, counters := range state.Counters {
		status.BacklogObjects += counters.BacklogObjects
		status.BacklogBytes += counters.BacklogBytes
	}

	oldest := DirtyEntry{Position: state.Dirty.Head, OldestChange: state.OldestDirty}
	for priority := Priority(0); priority < PriorityCount && state.DeferredCount > 0; priority++ {
		entries, err := s.ListDeferred(priority, 0, 1)
		if err != nil {
			return Status{}, err
		}
		if len(entries) > 0 && entries[0].Position < oldest.Position {
			oldest = entries[0]
		}
	}
	hasBacklog := oldest.Position < state.Dirty.Tail
	if hasBacklog {
		status.OldestChange = oldest.OldestChange
	}

	status.IsCopying = state.Copy.IsScanning || oldest.Position < state.Copy.EndPosition
	status.ShippedCorrections = !status.IsCopying && state.getCorrectedEnd()+state.TrailingCount >= state.Dirty.Tail
	switch {
	case status.IsCopying: // The peer may lack any record, so Shipped stays zero.
	case hasBacklog:
		status.Shipped = oldest.OldestChange.Version.GetPrevious()
	case topology.GetOwner(state.Version.Epoch) == s.cluster:
		status.Shipped = state.Version
	default:
		status.Shipped = state.Version.Epoch.GetEndVersion()
	}
	return status, nil
}

// MayHaveDeferredRemoval reports false if no deferred removal only awaits the offer of lower versions. Those have PriorityUrgent.
func (s *Shard) MayHaveDeferredRemoval() (bool, error) {
	const maxEntryCount = 4096
	if s.GetDeferredCount() == 0 {
		return false, nil
	}
	entries, err := s.ListDeferred(PriorityUrgent, 0, maxEntryCount)
	return len(entries) == maxEntryCount || slices.ContainsFunc(entries, func(entry DirtyEntry) bool { return entry.Content == ContentDeleted }), err
}

// GetBacklogBytes returns Status.BacklogBytes without reading any row.
func (s *Shard) GetBacklogBytes() (byteCount int64) {
	for _, counters := range s.published.Load().Counters {
		byteCount += counters.BacklogBytes
	}
	return byteCount
}
