package rowstore

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"

	"github.com/epochstore/epochstore/internal/storage/bodystore"
	"github.com/epochstore/epochstore/internal/storage/scrub"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
)

const (
	// maxRetriesPerRound bounds the work for a table whose bodies stay lost. Each round draws others.
	maxRetriesPerRound = 256
	// absentSegment is never written.
	absentSegment = math.MaxUint32
)

// newAbsentBody returns a body that no read can find, for a row that was imported without its bytes.
// It is repaired like a corrupt one. The random offset gives it an identity.
func newAbsentBody(length, crc uint32) Body {
	return Body{Location: segmentlog.Location{Segment: absentSegment, Offset: rand.Uint32N(math.MaxInt32), Length: length}, CRC: crc}
}

// requestScrubAtNextStart makes the next start find the lost bodies again, because they are kept in memory only.
func (s *Store) requestScrubAtNextStart() {
	if !s.scrubber.HasRecordedLostBodies() {
		scrub.RecordLostBodies(s)
		s.trees.RequestFlush() // A shutdown does not flush.
	}
}

// CountLostBodies returns the number of corrupt bodies for which no copy has been found.
func (s *Store) CountLostBodies() (count int) {
	for _, table := range s.getTables() {
		count += table.lostBodies.GetCount()
	}
	return count
}

// ListTablesWithLostBodies returns the IDs of the tables that have lost or suspect bodies. After a restart
// with lost bodies it returns every ID until a scrub has found them again.
func (s *Store) ListTablesWithLostBodies() (ids []uint32) {
	if s.scrubber.IsRescanPending() {
		return s.ListTables()
	}
	for _, table := range s.getTables() {
		if table.suspectBodies.GetCount() > 0 || table.lostBodies.GetCount() > 0 { // A retry moves a body in this order.
			ids = append(ids, table.id)
		}
	}
	return ids
}

// RetryLostBodies implements scrub.LostBodies.
func (s *Store) RetryLostBodies(ctx context.Context) {
	for _, table := range s.getTables() {
		table.retryBodies(ctx, &table.lostBodies)
		table.retryBodies(ctx, &table.suspectBodies)
	}
}

func (t *Table) retryBodies(ctx context.Context, bodies *bodystore.LostSet[Body]) {
	failureCount := 0
	for key, body := range bodies.ListBodies() {
		if failureCount == maxRetriesPerRound || ctx.Err() != nil {
			return
		}
		if _, err := t.ReadBody([]byte(key), body, nil); errors.Is(err, ErrBodyCorrupt) {
			failureCount++
		} else {
			t.lostBodies.RemoveBody([]byte(key), body) // It was repaired or deleted.
		}
		t.suspectBodies.RemoveBody([]byte(key), body)
	}
}
