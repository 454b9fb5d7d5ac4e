package writeback

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"
)

//go:generate go tool msgp -file catalog.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:vartuple catalog treeInfo filterInfo

// formatVersion is the first byte of the catalog's row. The catalog follows in MessagePack.
const formatVersion = 2

// catalog is the state of a store besides its rows. Every flush rewrites it.
type catalog struct {
	HashSeed       uint64 // Random, so that clients cannot choose keys that collide.
	LastGeneration uint32
	Metadata       map[string][]byte
	Trees          []treeInfo
	FlushCount     uint64 // Zero if release 1.1.0 or an earlier one wrote the catalog.
}

type treeInfo struct {
	ID         uint64
	Generation uint32
	Filter     filterInfo
}

type filterInfo struct {
	WordCount     int
	KeyCount      int64
	DeletionCount int64
	DeltaCount    int
}

func readCatalog(reader pebble.Reader) (stored catalog, found bool, err error) {
	data, found, err := getValue(reader, catalogKey, new([]byte))
	switch {
	case err != nil || !found:
		return catalog{}, false, err
	case data[0] != formatVersion:
		return catalog{}, false, fmt.Errorf("the catalog has format version %d; this build reads version %d", data[0], formatVersion)
	}
	if _, err := stored.UnmarshalMsg(data[1:]); err != nil {
		return catalog{}, false, fmt.Errorf("decode the catalog: %w", err)
	}
	return stored, true, nil
}

func (s *Store) loadCatalog() error {
	stored, found, err := readCatalog(s.database)
	if err == nil {
		err = checkFlushCount(stored, found, s.flushCount)
	}
	if err != nil {
		return err
	}
	if !found {
		s.hashSeed = rand.Uint64()
		return s.checkEmpty()
	}
	s.hashSeed, s.lastGeneration = stored.HashSeed, generation(stored.LastGeneration)
	s.flushCount = max(s.flushCount, stored.FlushCount)
	maps.Copy(s.metadata, stored.Metadata)
	var group errgroup.Group // The filters of a large store are most of what a start reads.
	for _, info := range stored.Trees {
		tree := newTree(s, generation(info.Generation), nil)
		s.trees[TreeID(info.ID)] = tree
		group.Go(func() error {
			filter, err := s.loadKeyFilter(tree.generation, info.Filter)
			tree.filter.Store(filter)
			return err
		})
	}
	return group.Wait()
}

func (s *Store) checkEmpty() error {
	var formatError error
	err := scanRange(s.database, nil, nil, func(_, _ []byte) bool {
		formatError = fmt.Errorf("the database has rows but no catalog; this build reads format version %d", formatVersion)
		return false
	})
	return errors.Join(err, formatError)
}
