package writeback

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/base/wait"
)

const (
	// flushFileName is the sstable that a flush builds. Pebble links it under a name of its own.
	flushFileName = "flush.sst"
	// writebackBytes spreads the disk writes of that file, so that its fsync does not delay the log's.
	writebackBytes = 256 << 10
)

// flush is the state of a store that one sstable makes durable.
type flush struct {
	store   *Store
	catalog catalog
	trees   []frozenTree // In the order of their generations.
	dropped []generation
}

type frozenTree struct {
	id   TreeID
	tree *Tree
	view *view
}

func (f frozenTree) getMemtables() []*memtable { return f.view.memtables[1:] }

// addUnflushedBytes starts a flush, or waits for one, if the memtables have grown enough.
func (s *Store) addUnflushedBytes(size int64) error {
	total := s.unflushedBytes.Add(size)
	if size > 0 && total >= stallFactor*s.flushBytes {
		return s.flushAbove(stallFactor * s.flushBytes)
	}
	if total >= s.flushBytes {
		wait.Notify(s.wakeFlusher)
	}
	return nil
}

func (s *Store) runFlusher() {
	for s.waitForSignal(s.wakeFlusher) {
		minBytes := s.flushBytes
		if s.isFlushRequested.Swap(false) {
			minBytes = 0
		}
		_ = s.flushAbove(minBytes) // An error is fatal, or the caller's own from BeforeFlush.
	}
}

// RequestFlush starts a Flush in the background.
func (s *Store) RequestFlush() {
	s.isFlushRequested.Store(true)
	wait.Notify(s.wakeFlusher)
}

// Flush makes all earlier commits, metadata and changes to the set of trees durable.
func (s *Store) Flush() error { return s.flushAbove(0) }

// FlushUrgently is Flush without pauses, also in a flush that is in progress.
func (s *Store) FlushUrgently() error {
	s.urgentFlushCount.Add(1)
	defer s.urgentFlushCount.Add(-1)
	return s.Flush()
}

// flushAbove waits for the flush in progress, and runs another if at least minBytes are then unflushed.
func (s *Store) flushAbove(minBytes int64) error {
	s.flushLock <- struct{}{}
	defer func() { <-s.flushLock }()
	flushedBytes := s.unflushedBytes.Load()
	if err := context.Cause(s.lifetime); err != nil || flushedBytes < minBytes {
		return err
	}
	f := s.freezeTrees()
	defer f.releaseViews()
	if err := s.options.BeforeFlush(); err != nil {
		return err
	}
	s.flushCount++
	f.catalog.FlushCount = s.flushCount
	err := s.ingestSSTable(f.writeSSTable)
	if err == nil {
		err = writeFlushMarker(s.getWaitingFS(), s.options.Directory, s.flushCount)
	}
	if err != nil {
		s.fail(err)
		return err
	}
	for _, frozen := range f.trees {
		frozen.tree.dropMemtables(len(frozen.getMemtables()))
	}
	s.mutex.Lock()
	s.dropped, s.droppedIDs = s.dropped[len(f.dropped):], s.droppedIDs[len(f.dropped):]
	s.mutex.Unlock()
	s.unflushedBytes.Add(-flushedBytes)
	s.waitForCompactions()
	wait.Notify(s.wakeFilterBuilder)
	return nil
}

// freezeTrees captures the metadata, and then the batches of every tree.
func (s *Store) freezeTrees() *flush {
	s.mutex.Lock()
	f := &flush{
		store:   s,
		catalog: catalog{HashSeed: s.hashSeed, LastGeneration: uint32(s.lastGeneration), Metadata: maps.Clone(s.metadata)},
		dropped: slices.Sorted(slices.Values(s.dropped)),
	}
	trees, renameCount := maps.Clone(s.trees), s.renameCount
	s.mutex.Unlock()
	for id, tree := range trees {
		v := tree.freezeMemtable()
		if v == nil { // The tree was dropped, and another may have taken its ID.
			f.releaseViews()
			return s.freezeTrees()
		}
		f.trees = append(f.trees, frozenTree{id: id, tree: tree, view: v})
	}
	if s.getRenameCount() != renameCount { // A view may hold batches that its tree received under another ID.
		f.releaseViews()
		return s.freezeTrees()
	}
	slices.SortFunc(f.trees, func(a, b frozenTree) int { return cmp.Compare(a.tree.generation, b.tree.generation) })
	return f
}

func (f *flush) releaseViews() {
	for _, frozen := range f.trees {
		frozen.view.release()
	}
}

// ingestSSTable adds the sstable that write builds to Pebble. The caller holds flushLock.
func (s *Store) ingestSSTable(write func(*sstable.Writer) error) error {
	path := s.options.FS.PathJoin(s.options.Directory, flushFileName)
	writer, err := s.createSSTable(path, s.writerOptions, s.pauseFlush)
	if err != nil {
		return err
	}
	if err := errors.Join(write(writer), writer.Close()); err != nil {
		return err
	}
	return s.ingestFile(path)
}

// createSSTable returns a writer that calls pause after each write to the file at path.
func (s *Store) createSSTable(path string, options sstable.WriterOptions, pause func()) (*sstable.Writer, error) {
	// Create replaces the name, so it leaves intact a file that Pebble linked before a crash.
	file, err := s.getWaitingFS().Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	file = vfs.NewSyncingFile(newPausingFile(file, pause), vfs.SyncingFileOptions{BytesPerSync: writebackBytes})
	return sstable.NewWriter(objstorageprovider.NewFileWritable(file), options), nil
}

// ingestFile adds the sstable at path to Pebble. The caller holds flushLock.
func (s *Store) ingestFile(path string) error {
	if err := s.database.Ingest(context.Background(), []string{path}); err != nil {
		return err
	}
	return s.reloadSSTables()
}

func (f *flush) writeSSTable(writer *sstable.Writer) error {
	for _, g := range f.dropped {
		if err := writer.DeleteRange(g.makeKey(kindRow, nil), g.makeKey(kindLimit, nil)); err != nil {
			return err
		}
	}
	for _, frozen := range f.trees {
		if err := writeTree(writer, frozen.tree, frozen.getMemtables()); err != nil {
			return err
		}
		info := treeInfo{ID: uint64(frozen.id), Generation: uint32(frozen.tree.generation), Filter: frozen.tree.filter.Load().getInfo()}
		f.catalog.Trees = append(f.catalog.Trees, info)
	}
	encoded, err := f.catalog.MarshalMsg([]byte{formatVersion})
	if err != nil {
		return err
	}
	return writer.Set(catalogKey, encoded)
}
