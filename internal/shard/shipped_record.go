package shard

import "github.com/epochstore/epochstore/internal/object"

// FindShippedIncarnation returns the incarnation of the peer that has merged record, which the caller has read from key, or zero.
// The result is valid only if that incarnation has its complete copy. No row is read unless the backlog has a change that is not newer than record.
func (s *Shard) FindShippedIncarnation(key object.Key, record *object.Record) (uint64, error) {
	state, latest := s.published.Load(), record.GetLatestVersion()
	if (latest.After(state.Version) && s.ownsEpoch(latest.Epoch)) || state.Copy.IsScanning || state.Dirty.Head < state.Copy.EndPosition {
		return 0, nil
	}
	if (state.Dirty.isEmpty() || state.OldestDirty.Version.After(latest)) && (state.DeferredCount == 0 || state.FirstDeferred.After(latest)) {
		return state.Copy.PeerIncarnation, nil
	}
	if record.Underived != nil { // Its key edits have entries of their own.
		return 0, nil
	}
	// The peer merges a whole record, so the row's latest entry also stands for its earlier ones.
	var row recordRow
	table := s.table.Load()
	if err := row.loadStored(table, key); err != nil || !row.exists || row.DirtyPosition >= state.Dirty.Head {
		return 0, err
	}
	for priority := Priority(0); priority < PriorityCount && state.DeferredCount > 0; priority++ {
		if _, isDeferred, err := table.Get(appendPositionKey(nil, priority.getPrefix(), row.DirtyPosition)); err != nil || isDeferred {
			return 0, err
		}
	}
	return state.Copy.PeerIncarnation, nil
}
