// Package shard is the replicated state machine of one shard: records, the
// dirty list, tombstones, blobs and multipart uploads. It does no network I/O
// and reads no clock.
//
// Each command is defined beside its apply method. The read methods of Shard
// return applied state; a caller that needs a linearizable read waits for the
// group's read index first.
package shard

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/topology"
)

//msgp:ignore Shard

// Shard is one replica of a shard. It implements multiraft.StateMachine.
type Shard struct {
	cluster    topology.Site
	packReader pack.Reader
	table      atomic.Pointer[rowstore.Table]
	// onViolation is nil except in tests. See WithViolationHandler.
	onViolation func(error)

	// Only Load, Apply and Publish, which never run concurrently, use these.
	state    state
	sessions map[topology.NodeID]*sessionList
	fences   map[object.BucketID]uint64
	buffers  buffers

	published atomic.Pointer[state] // Immutable; never ahead of the table.
	// applySequence is odd from the end of Apply, before its batch is committed, until Publish. See loadCurrentWithoutSnapshot.
	applySequence atomic.Uint64
	// stateBeforeCeiling is the value of published when an accessCeiling was last stored.
	stateBeforeCeiling atomic.Pointer[state]
	// deferredFloors holds, per priority, a position below which no deferred
	// entry exists, so that a search skips the rows already deleted.
	deferredFloors  [PriorityCount]atomic.Uint64
	emptyRanges     emptyRanges
	feeds           feedSet
	hiddenRanges    emptyRanges   // See version_hidden.go.
	hiddenScanLock  chan struct{} // Held by the one cursor that reads a long run of delete markers.
	recorders       changeRecorders
	emptyNamespaces atomic.Pointer[emptyNamespaces]
	sparseRows      atomic.Pointer[sparseRowFilter]
	watches         contentWatches
	backlogSummary  atomic.Pointer[object.BacklogSummary] // Not replicated.
	// evictionPausedAt is the time of the last PauseEviction. It is not replicated.
	evictionPausedAt atomic.Pointer[time.Time]

	readMutex   sync.Mutex
	readAnchors map[object.BlobID]struct{} // Read since the last ListUnreferencedBlobs.
}

// New returns a replica in cluster. Load must be called before any other method.
func New(cluster topology.Site) *Shard {
	shard := &Shard{hiddenScanLock: make(chan struct{}, 1), cluster: cluster}
	shard.buffers.dirtyPage.prefix, shard.buffers.tombstonePage.prefix = prefixDirty, prefixTombstone
	shard.published.Store(new(newState()))
	return shard
}

// WithPackReader lets a new replica read packed bodies, and returns it.
func (s *Shard) WithPackReader(reader pack.Reader) *Shard {
	s.packReader = reader
	return s
}

// Load reads the state that the replica caches in memory from table.
func (s *Shard) Load(table *rowstore.Table) error {
	s.applySequence.Or(1)
	s.sparseRows.Store(nil)
	s.table.Store(table)
	s.sparseRows.Store(loadSparseRowFilter(table))
	s.state = newState()
	s.sessions = map[topology.NodeID]*sessionList{}
	if _, err := getValue(table, stateKey, &s.state); err != nil {
		return err
	}
	if _, err := getValue(table, prefixSummaryKey, &s.state.prefixes); err != nil {
		return err
	}
	s.emptyRanges.discardAll()
	s.emptyNamespaces.Store(new(emptyNamespaces))
	s.hiddenRanges.discardAll()
	s.recorders.stopRecorders(func(*ChangeRecorder) bool { return true })
	s.backlogSummary.Store(nil)
	if err := errors.Join(s.loadFences(), s.loadFeeds()); err != nil {
		return err
	}
	s.Publish()
	return nil
}

// Apply runs committed commands, writing their effects to batch.
func (s *Shard) Apply(batch *rowstore.Batch, commands []multiraft.Command) error {
	if err := s.prefetchWrittenRecords(commands); err != nil {
		return err
	}
	tx := transaction{Shard: s, batch: batch}
	defer func() { s.buffers.versions.key = object.Key{} }()
	for index := range commands {
		entry := &commands[index]
		command, bodies, err := s.buffers.commands.decode(entry.Data)
		if err != nil {
			return err
		}
		tx.command, tx.clusterVersion, tx.hold, tx.bodyData = command, 0, holdRule{}, bodies
		tx.bodies = entry.Location.Slice(len(entry.Data)-len(bodies), len(bodies))
		if entry.Result, err = command.apply(&tx); err != nil {
			return fmt.Errorf("apply %T: %w", command, err)
		}
		if err := tx.saveFeedPages(); err != nil {
			return err
		}
	}
	tx.saveFeedStates()
	tx.saveSessions()
	tx.savePackCounters()
	tx.savePage(&s.buffers.dirtyPage)
	tx.savePage(&s.buffers.tombstonePage)
	tx.setValue(stateKey, &s.state)
	s.applySequence.Or(1)
	return tx.saveUsage()
}

// Publish makes the state of the last Apply visible to readers.
func (s *Shard) Publish() {
	if s.onViolation != nil {
		s.checkStateChange()
	}
	s.published.Store(s.state.clone())
	s.applySequence.Store((s.applySequence.Load() | 1) + 1)
	s.emptyRanges.markCommitted()
	s.publishFeeds()
	s.hiddenRanges.markCommitted()
}

// GetEpoch returns the highest epoch that the shard has logged.
func (s *Shard) GetEpoch() object.Epoch { return s.published.Load().Version.Epoch }

// ReadVersion returns the shard's version from its table. Unlike Status.Version,
// it is at or above every version that an earlier read has seen.
func (s *Shard) ReadVersion() (object.Version, error) {
	var stored state
	_, err := getValue(s.table.Load(), stateKey, &stored)
	return stored.Version, err
}

// GetRevision returns the highest catalog revision that any command has carried.
func (s *Shard) GetRevision() uint64 { return s.published.Load().Revision }
