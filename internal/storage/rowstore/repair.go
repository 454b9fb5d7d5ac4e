package rowstore

import (
	"errors"
	"fmt"

	"github.com/epochstore/epochstore/internal/storage/bodystore"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/storage/snapshot"
)

// GetBodySources returns the sources from which the store repairs corrupt bodies.
func (s *Store) GetBodySources() *bodystore.Sources { return &s.sources }

// repairBody returns another copy of the body that failed to read
// with readError, and stores it if the row at key still has that body.
func (t *Table) repairBody(key []byte, row Row, readError error) ([]byte, error) {
	if errors.Is(readError, segmentlog.ErrClosed) {
		return nil, readError
	}
	s := t.store
	if !t.lostBodies.Contains(key, row.Body) {
		s.counters.corruptBodies.Add(1)
	}
	logger := s.options.Logger.With("table", t.id, "row", string(key), "location", row.Body.Location, "error", readError)
	data, message := t.FetchReplicaCopy(key, row), "repaired a corrupt body from another replica"
	if data == nil {
		data, message = s.sources.FetchRemoteCopy(s.lifetime, t.id, describeRow(key, row)), "repaired a corrupt body from the other cluster"
	}
	if data == nil {
		s.requestScrubAtNextStart()
		if t.lostBodies.AddBody(key, row.Body) {
			logger.Error("no replica or cluster supplied a copy of a corrupt body")
		}
		return nil, fmt.Errorf("%w: %v: %w", ErrBodyCorrupt, row.Body.Location, readError)
	}
	if uint64(len(data)) > s.log.GetSpace().GetCompactionBudget() {
		return data, nil // A later read or scrub stores it.
	}
	batch := t.NewBatch()
	batch.relocateBody(key, row.Body, data)
	if err := batch.Commit(); err != nil {
		return nil, err
	}
	t.lostBodies.RemoveBody(key, row.Body)
	s.counters.repairedBodies.Add(1)
	logger.Warn(message)
	return data, nil
}

// FetchReplicaCopy returns another replica's verified copy of the body of the row at key, or nil.
func (t *Table) FetchReplicaCopy(key []byte, row Row) []byte {
	return t.store.sources.FetchReplicaCopy(t.store.lifetime, t.id, describeRow(key, row))
}

// ServeBody answers the request of another replica's FetchReplicaCopy. If the table lacks the
// row, it returns the result of findUnapplied, which may be nil.
func (t *Table) ServeBody(request []byte, findUnapplied func(length, crc uint32) []byte) ([]byte, error) {
	var requested snapshot.Row
	if _, err := requested.UnmarshalMsg(request); err != nil {
		return nil, fmt.Errorf("decode body request: %w", err)
	}
	row, _, err := t.Get(requested.Key)
	if err != nil {
		return nil, err
	}
	if !t.store.matchesDescription(row, &requested) {
		return findUnapplied(requested.BodyLength, requested.BodyCRC), nil
	}
	data, err := t.store.readVerified(row.Body, nil)
	if err != nil && !errors.Is(err, segmentlog.ErrClosed) { // A repair from here would send the request back to its sender.
		t.suspectBodies.AddBody(requested.Key, row.Body)
		t.store.requestScrubAtNextStart()
	}
	return data, err
}
