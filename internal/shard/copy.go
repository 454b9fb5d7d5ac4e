package shard

import (
	"github.com/epochstore/epochstore/internal/object"
)

//msgp:vartuple CopyProgress MarkForCopy

// CopyProgress tracks the copy of every record to a peer that started empty.
type CopyProgress struct {
	PeerIncarnation uint64
	IsScanning      bool       // Some records have yet to be marked dirty.
	NextKey         object.Key // Where the scan resumes.
	EndPosition     uint64     // The copy is complete when no entry is left below it.
}

// MarkForCopy marks records dirty for a new incarnation of the peer. A higher
// PeerIncarnation than the shard's starts a scan; the same one continues it,
// provided that From is where the scan stopped. It has no result.
type MarkForCopy struct {
	PeerIncarnation uint64
	From            object.Key
	Entries         []DirtyEntry // Only Key and Size are set.
	IsLast          bool
	// WritesOffCeilings gives each marked object that awaits a change of the peer a written-off ceiling.
	WritesOffCeilings bool
}

func (m *MarkForCopy) apply(tx *transaction) (any, error) {
	progress := &tx.state.Copy
	if m.PeerIncarnation > progress.PeerIncarnation {
		*progress = CopyProgress{PeerIncarnation: m.PeerIncarnation, IsScanning: true}
	}
	if m.PeerIncarnation < progress.PeerIncarnation || !progress.IsScanning || m.From != progress.NextKey {
		return nil, nil
	}
	keys := make([]object.Key, len(m.Entries))
	for index, entry := range m.Entries {
		keys[index] = entry.Key
		if err := tx.enqueueDirty(entry); err != nil {
			return nil, err
		}
		progress.NextKey = object.Key{Bucket: entry.Key.Bucket, Name: entry.Key.Name + "\x00"}
	}
	progress.IsScanning, progress.EndPosition = !m.IsLast, tx.state.Dirty.Tail
	if err := m.writeOffCeilings(tx, keys); err != nil {
		return nil, err
	}
	// The peer drops a key edit that is collected here, so the copy must carry the effect of each stable one.
	return nil, tx.settleKeys(keys)
}

// PlanCopy returns the next command of the copy to peerIncarnation, with at
// most limit records, or nil if every record has been marked.
func (s *Shard) PlanCopy(peerIncarnation uint64, limit int) (*MarkForCopy, error) {
	progress := s.published.Load().Copy
	command := &MarkForCopy{PeerIncarnation: peerIncarnation, From: progress.NextKey}
	if peerIncarnation > progress.PeerIncarnation {
		// The scan reads only after its start is committed: a record that the
		// previous incarnation acknowledges until then must not be missed.
		command.From = object.Key{}
		return command, nil
	}
	if peerIncarnation < progress.PeerIncarnation || !progress.IsScanning {
		return nil, nil
	}
	err := s.ScanRecords(command.From, func(key object.Key, record *object.Record) bool {
		command.Entries = append(command.Entries, DirtyEntry{Key: key, Size: record.Content.Size})
		return len(command.Entries) < limit
	})
	command.IsLast = len(command.Entries) < limit
	return command, err
}

// GetPeerIncarnation returns Status.PeerIncarnation.
func (s *Shard) GetPeerIncarnation() uint64 { return s.published.Load().Copy.PeerIncarnation }
