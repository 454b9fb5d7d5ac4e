package rowstore

import (
	"context"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/scheduler/wait"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
)

const (
	lostBodyRetryInterval = 10 * time.Second
	// maxRetriesPerRound bounds the work for a table whose bodies stay lost. Each round draws others.
	maxRetriesPerRound = 256
	// hasLostBodiesKey is the metadata that makes the next start scrub, to find the lost bodies again.
	hasLostBodiesKey = "rowstore/has-lost-bodies"
	// absentSegment is never written.
	absentSegment = math.MaxUint32
)

// newAbsentBody returns a body that no read can find, for a row that was imported without its bytes.
// It is repaired like a corrupt one. The random offset gives it an identity.
func newAbsentBody(length, crc uint32) Body {
	return Body{Location: segmentlog.Location{Segment: absentSegment, Offset: rand.Uint32N(math.MaxInt32), Length: length}, CRC: crc}
}

// lostBodySet holds, by row key, the corrupt bodies for which the last repair found
// no copy. After a restart, reads and the scrub fill it again.
type lostBodySet struct {
	mutex  sync.Mutex
	bodies map[string]Body
}

// addBody reports whether body is new to the set.
func (l *lostBodySet) addBody(key []byte, body Body) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.bodies == nil {
		l.bodies = map[string]Body{}
	}
	isNew := l.bodies[string(key)] != body
	l.bodies[string(key)] = body
	return isNew
}

func (l *lostBodySet) removeBody(key []byte, body Body) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.bodies[string(key)] == body {
		delete(l.bodies, string(key))
	}
}

func (l *lostBodySet) contains(key []byte, body Body) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	lost, found := l.bodies[string(key)]
	return found && lost == body
}

func (l *lostBodySet) getCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.bodies)
}

func (l *lostBodySet) clone() map[string]Body {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return maps.Clone(l.bodies)
}

// CountLostBodies returns the number of corrupt bodies for which no copy has been found.
func (s *Store) CountLostBodies() (count int) {
	for _, table := range s.getTables() {
		count += table.lostBodies.getCount()
	}
	return count
}

// runLostBodyRepair repeats the repair of lost bodies, because the holder of a copy may have been unreachable.
func (s *Store) runLostBodyRepair(ctx context.Context) {
	if hasLostBodies, _ := s.GetMetadata(hasLostBodiesKey); string(hasLostBodies) == strconv.FormatBool(true) {
		s.RequestScrub()
	}
	startedAt := s.options.Now()
	for wait.Sleep(ctx, lostBodyRetryInterval) == nil {
		if hasLostBodies := s.CountLostBodies() > 0; hasLostBodies || s.scrubber.GetState().CompletedAt.After(startedAt) {
			s.SetMetadata(hasLostBodiesKey, strconv.AppendBool(nil, hasLostBodies))
		}
		for _, table := range s.getTables() {
			table.retryLostBodies(ctx)
		}
	}
}

func (t *Table) retryLostBodies(ctx context.Context) {
	failureCount := 0
	for key, body := range t.lostBodies.clone() {
		if failureCount == maxRetriesPerRound || ctx.Err() != nil {
			return
		}
		if _, err := t.ReadBody([]byte(key), body, nil); errors.Is(err, ErrBodyCorrupt) {
			failureCount++
		} else {
			t.lostBodies.removeBody([]byte(key), body) // It was repaired or deleted.
		}
	}
}
