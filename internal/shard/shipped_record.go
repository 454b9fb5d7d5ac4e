package shard

import "github.com/epochstore/epochstore/internal/object"

// IsRecordShipped reports whether the given incarnation of the peer has merged record, which the caller has read from key.
// It reads a row only if the backlog has a change that is not newer than record.
func (s *Shard) IsRecordShipped(key object.Key, record *object.Record, peerIncarnation uint32) (bool, error) {
	state, latest := s.published.Load(), record.GetLatestVersion()
	progress := &state.Copy
	if latest.After(state.Version) && s.ownsEpoch(latest.Epoch) || progress.IsScanning || progress.PeerIncarnation != uint64(peerIncarnation) {
		return false, nil
	}
	if (state.Dirty.isEmpty() || state.OldestDirty.Version.After(latest)) && (state.DeferredCount == 0 || state.FirstDeferred.After(latest)) {
		return true, nil
	}
	if status, err := s.GetStatus(); err != nil || status.IsCopying || !latest.After(status.Shipped) || record.Underived != nil {
		return !latest.After(status.Shipped), err
	}
	// The peer merges a whole record, so the row's latest entry also stands for its earlier ones.
	var row recordRow
	if err := row.loadStored(s.table.Load(), key); err != nil || row.DirtyPosition >= state.Dirty.Head {
		return false, err
	}
	for priority := range Priority(PriorityCount) {
		if _, isDeferred, err := s.table.Load().Get(appendPositionKey(nil, priority.getPrefix(), row.DirtyPosition)); err != nil || isDeferred {
			return false, err
		}
	}
	return true, nil
}
