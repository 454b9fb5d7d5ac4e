// Package rowstore keeps ordered tables of rows in Pebble, each row with an
// optional body in the segment log. It knows nothing about what the rows mean,
// so compaction, scrubbing, repair and snapshots work for every state machine.
//
// Pebble's own write-ahead log is off. A crash loses the most recent commits and
// keeps a prefix of them, which includes everything before the last Flush; the
// caller replays the rest from the segment log.
package rowstore

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/segmentlog"
)

const (
	formatVersion = 1

	defaultMemoryBytes         = 192 << 20
	defaultScrubInterval       = 10 * time.Minute
	defaultScrubBytesPerSecond = 8 << 20

	// The shares of Options.MemoryBytes. Pebble's cache gets the rest, and its
	// memtables are charged to that cache.
	rowCacheMemoryDivisor  = 6
	keyFilterMemoryDivisor = 24
	memtableMemoryDivisor  = 5
)

var (
	// ErrBodyReplaced reports that a row no longer has the body being read.
	ErrBodyReplaced = errors.New("the row's body was replaced")
	// ErrBodyCorrupt reports a damaged body for which no replica supplied a copy.
	ErrBodyCorrupt = errors.New("body is corrupt and was not repaired")
	// ErrClosed reports the use of a dropped table or a closed store.
	ErrClosed = errors.New("table is closed")
)

// Options configures a Store. FS, Directory, Log and OnFatal are required.
type Options struct {
	FS        vfs.FS
	Directory string
	// Log holds the bodies. It must stay open until the store is closed.
	Log    *segmentlog.Log
	Logger *slog.Logger
	// OnFatal is called when the rows are corrupt or cannot be written.
	OnFatal func(error)
	// MemoryBytes bounds the caches, the key filter and the memtables together.
	MemoryBytes int
	// ScrubInterval is the delay before each scrub pass.
	ScrubInterval time.Duration
	// ScrubBytesPerSecond limits the rate at which a scrub pass reads bodies.
	ScrubBytesPerSecond int
}

// Statistics holds a store's counters, cumulative since Open, and its gauges.
type Statistics struct {
	IndexSizeBytes      uint64
	CompactionCount     uint64
	RelocatedBytes      uint64
	RemovedSegmentCount uint64
	ScrubPassCount      uint64
	ScrubbedBytes       uint64
	CorruptBodyCount    uint64
	RepairedBodyCount   uint64
	ImportedBodyBytes   uint64
	ReusedBodyBytes     uint64
}

type counters struct {
	mutations, compactions, relocatedBytes, removedSegments atomic.Uint64
	scrubPasses, scrubbedBytes, corruptBodies               atomic.Uint64
	repairedBodies, importedBodyBytes, reusedBodyBytes      atomic.Uint64
}

// Store is safe for concurrent use.
type Store struct {
	options  Options
	log      *segmentlog.Log
	database *pebble.DB
	counters counters

	hashSeed      maphash.Seed
	cache         *rowCache
	filters       atomic.Pointer[keyFilters]
	batchSequence atomic.Uint64 // The sequence of the latest batch of any table.

	retentionFloor atomic.Uint32
	victims        atomic.Pointer[segmentSet] // The segments being emptied, or nil.
	fetchBody      atomic.Pointer[BodyFetcher]

	lifetime context.Context // Ends with Close or a fatal error.
	cancel   context.CancelCauseFunc
	workers  sync.WaitGroup

	mutex   sync.Mutex
	tables  map[uint32]*Table
	exports map[*Export]struct{}
}

// Open opens or creates a store and starts its compaction and scrub.
func Open(options Options) (*Store, error) {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.MemoryBytes = cmp.Or(options.MemoryBytes, defaultMemoryBytes)
	options.ScrubInterval = cmp.Or(options.ScrubInterval, defaultScrubInterval)
	options.ScrubBytesPerSecond = cmp.Or(options.ScrubBytesPerSecond, defaultScrubBytesPerSecond)
	if err := segmentlog.CreateDirectory(options.FS, options.Directory); err != nil {
		return nil, fmt.Errorf("create row store directory: %w", err)
	}
	lifetime, cancel := context.WithCancelCause(context.Background())
	var reportOnce sync.Once
	database, err := openPebble(options, func(err error) {
		err = fmt.Errorf("row store %s: %w", options.Directory, err)
		cancel(err)
		// Pebble holds its mutex here, and OnFatal may close the store.
		reportOnce.Do(func() { go options.OnFatal(err) })
	})
	if err != nil {
		cancel(err)
		return nil, fmt.Errorf("open row store %s: %w", options.Directory, err)
	}
	s := &Store{
		options:  options,
		log:      options.Log,
		database: database,
		lifetime: lifetime,
		cancel:   cancel,
		hashSeed: maphash.MakeSeed(),
		cache:    newRowCache(options.MemoryBytes / rowCacheMemoryDivisor),
		tables:   map[uint32]*Table{},
		exports:  map[*Export]struct{}{},
	}
	if err := errors.Join(s.checkFormat(), s.loadTables()); err != nil {
		return nil, errors.Join(fmt.Errorf("open row store %s: %w", options.Directory, err), database.Close())
	}
	s.filters.Store(&keyFilters{})
	s.workers.Go(func() { (&compactor{store: s}).run(s.lifetime) })
	s.workers.Go(func() { s.runScrub(s.lifetime) })
	s.workers.Go(func() { s.maintainKeyFilter(s.lifetime) })
	return s, nil
}

func (s *Store) hashKey(fullKey []byte) uint64 { return maphash.Bytes(s.hashSeed, fullKey) }

func (s *Store) checkFormat() error {
	key, expected := []byte{namespaceFormat}, []byte{formatVersion}
	stored, found, err := getValue(s.database, key)
	switch {
	case err != nil:
		return err
	case !found:
		return s.database.Set(key, expected, pebble.NoSync)
	case !bytes.Equal(stored, expected):
		return fmt.Errorf("the rows have format version %d; this build reads version %d", stored, expected)
	}
	return nil
}

func (s *Store) loadTables() error {
	return scanRange(s.database, []byte{namespaceTables}, []byte{namespaceTables + 1}, func(key, value []byte) bool {
		id := binary.BigEndian.Uint32(key[1:])
		s.tables[id] = newTable(s, id, slot(value[0]))
		return true
	})
}

// OpenTable returns the table with the given ID, creating it if necessary.
func (s *Store) OpenTable(id uint32) (*Table, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if table, exists := s.tables[id]; exists {
		return table, nil
	}
	if err := s.database.Set(makeTableKey(id), []byte{0}, pebble.NoSync); err != nil {
		return nil, err
	}
	s.tables[id] = newTable(s, id, 0)
	return s.tables[id], nil
}

// DropTable deletes a table and its rows, after waiting for its open batch.
// Later use of the Table returns ErrClosed.
func (s *Store) DropTable(id uint32) error {
	s.mutex.Lock()
	table, exists := s.tables[id]
	s.mutex.Unlock()
	if !exists {
		return nil
	}
	batch := table.NewBatch()
	table.state.Store(nil)
	batch.deleteSlotRange(makePrefix(id, 0), nil, nil)
	batch.deleteSlotRange(makePrefix(id, 1), nil, nil)
	batch.recordError(batch.rows.Delete(makeTableKey(id), nil))

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.tables[id] == table {
		delete(s.tables, id)
	}
	return batch.Commit()
}

// ListTables returns the IDs of all tables in ascending order.
func (s *Store) ListTables() []uint32 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Sorted(maps.Keys(s.tables))
}

func (s *Store) getTables() []*Table {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.SortedFunc(maps.Values(s.tables), func(a, b *Table) int { return cmp.Compare(a.id, b.id) })
}

// GetMetadata returns a node-local value, which no snapshot includes.
func (s *Store) GetMetadata(key string) (value []byte, found bool, err error) {
	return getValue(s.database, makeNamedKey(namespaceMetadata, key))
}

// SetMetadata stores a node-local value. It is durable after the next Flush.
func (s *Store) SetMetadata(key string, value []byte) error {
	return s.database.Set(makeNamedKey(namespaceMetadata, key), value, pebble.NoSync)
}

// Flush makes all earlier commits and log appends durable.
func (s *Store) Flush() error {
	if err := s.log.WaitDurable(); err != nil {
		return err
	}
	flushed, err := s.database.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case <-s.lifetime.Done():
		return context.Cause(s.lifetime)
	}
}

// SetRetentionFloor lets compaction remove segments below segment. The caller
// promises that it will not read or replay them, even after a crash, and that
// no later batch refers to them except through a Body read in that batch.
func (s *Store) SetRetentionFloor(segment uint32) { s.retentionFloor.Store(segment) }

// GetStatistics returns the current counters.
func (s *Store) GetStatistics() Statistics {
	return Statistics{
		IndexSizeBytes:      s.database.Metrics().DiskSpaceUsage(),
		CompactionCount:     s.counters.compactions.Load(),
		RelocatedBytes:      s.counters.relocatedBytes.Load(),
		RemovedSegmentCount: s.counters.removedSegments.Load(),
		ScrubPassCount:      s.counters.scrubPasses.Load(),
		ScrubbedBytes:       s.counters.scrubbedBytes.Load(),
		CorruptBodyCount:    s.counters.corruptBodies.Load(),
		RepairedBodyCount:   s.counters.repairedBodies.Load(),
		ImportedBodyBytes:   s.counters.importedBodyBytes.Load(),
		ReusedBodyBytes:     s.counters.reusedBodyBytes.Load(),
	}
}

// Close stops the background work and closes the database without flushing it.
// All batches, iterators and exports must have been closed.
func (s *Store) Close() error {
	s.cancel(ErrClosed)
	s.workers.Wait()
	for _, table := range s.getTables() {
		table.state.Store(nil)
	}
	return s.database.Close()
}
