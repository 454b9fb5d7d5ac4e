package rowstore

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/storage/snapshot"
)

const (
	repairTimeout = 10 * time.Second
	// remoteRepairTimeout is below the timeout of a user's read, which may be waiting.
	remoteRepairTimeout = 4 * time.Second
)

// BodyFetcher sends request to the other replicas of a table, one after the
// other, until accept returns true for a reply. A replica answers with
// Table.ServeBody.
type BodyFetcher func(ctx context.Context, tableID uint32, request []byte, accept func(reply []byte) bool)

// SetBodyFetcher enables the repair of corrupt bodies.
func (s *Store) SetBodyFetcher(fetchBody BodyFetcher) { s.fetchBody.Store(&fetchBody) }

// RemoteFetcher returns the body of row from outside the table's replicas, or nil.
type RemoteFetcher func(ctx context.Context, tableID uint32, row KeyedRow) []byte

// SetRemoteFetcher enables the repair of bodies that are corrupt on every replica.
func (s *Store) SetRemoteFetcher(fetchRemote RemoteFetcher) { s.fetchRemote.Store(&fetchRemote) }

// repairBody returns another copy of the body that failed to read
// with readError, and stores it if the row at key still has that body.
func (t *Table) repairBody(key []byte, row Row, readError error) ([]byte, error) {
	if errors.Is(readError, segmentlog.ErrClosed) {
		return nil, readError
	}
	s := t.store
	if !t.lostBodies.contains(key, row.Body) {
		s.counters.corruptBodies.Add(1)
	}
	logger := s.options.Logger.With("table", t.id, "row", string(key), "location", row.Body.Location, "error", readError)
	data, message := t.FetchReplicaCopy(key, row), "repaired a corrupt body from another replica"
	if data == nil {
		data, message = t.fetchRemoteCopy(key, row), "repaired a corrupt body from the other cluster"
	}
	if data == nil {
		if t.lostBodies.add(key, row.Body) {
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
	t.lostBodies.remove(key, row.Body)
	s.counters.repairedBodies.Add(1)
	logger.Warn(message)
	return data, nil
}

// FetchReplicaCopy returns another replica's verified copy of the body of the row at key, or nil.
func (t *Table) FetchReplicaCopy(key []byte, row Row) (data []byte) {
	fetchBody, description := t.store.fetchBody.Load(), describeRow(key, row)
	if fetchBody == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(t.store.lifetime, repairTimeout)
	defer cancel()
	(*fetchBody)(ctx, t.id, description.Encode(), func(reply []byte) bool {
		if description.MatchesBody(reply) {
			data = reply
		}
		return data != nil
	})
	return data
}

func (t *Table) fetchRemoteCopy(key []byte, row Row) []byte {
	fetchRemote, description := t.store.fetchRemote.Load(), describeRow(key, row)
	if fetchRemote == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(t.store.lifetime, remoteRepairTimeout)
	defer cancel()
	if data := (*fetchRemote)(ctx, t.id, KeyedRow{Key: key, Row: row}); description.MatchesBody(data) {
		return data
	}
	return nil
}

// ServeBody answers the request of another replica's BodyFetcher. If the table lacks the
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
	if !row.matchesDescription(&requested) {
		return findUnapplied(requested.BodyLength, requested.BodyCRC), nil
	}
	return t.store.readVerified(row.Body, nil)
}
