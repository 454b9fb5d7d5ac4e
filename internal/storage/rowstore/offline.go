package rowstore

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/storage/writeback"
)

// makeOfflineOptions returns the options of a store whose node is stopped.
func makeOfflineOptions(options Options) writeback.Options {
	return writeback.Options{
		FS:          options.FS,
		Directory:   options.Directory,
		Logger:      options.Logger,
		MemoryBytes: cmp.Or(options.MemoryBytes, defaultMemoryBytes),
		BeforeFlush: func() error { return nil },
		IsReadSoon:  isReadSoon,
		OnFatal:     func(error) {}, // The final flush returns the error.
	}
}

// Seed is what SeedTables adds to one table. Its rows have no bodies.
type Seed interface {
	// EstimateRowCount returns about the number of rows of WriteRuns.
	EstimateRowCount() int64
	// WriteRuns passes rows to addRow, and calls endRun before a key that is below the previous one. No key may repeat or exist.
	WriteRuns(addRow func(key, value []byte) error, endRun func() error) error
	// EditRows may change the table's earlier rows, which it gets by key. It follows WriteRuns.
	EditRows(values map[string][]byte) error
}

// SeedTables adds many rows to the small tables of a stopped node, for benchmarks. getSeed returns nil for a table that stays as it is.
// Either all tables change or none. It uses only FS, Directory, Logger and MemoryBytes of options.
func SeedTables(ctx context.Context, options Options, getSeed func(tableID uint32) Seed) (err error) {
	trees, err := writeback.Open(makeOfflineOptions(options))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, trees.Close()) }()
	ids := slices.DeleteFunc(trees.ListTrees(), func(id writeback.TreeID) bool {
		return id != getActiveTreeID(getTableID(id)) || getSeed(getTableID(id)) == nil
	})
	group, ctx := errgroup.WithContext(ctx)
	for _, id := range ids {
		stagingID := getStagingTreeID(getTableID(id))
		trees.DropTree(stagingID)
		group.Go(func() error {
			return seedTree(ctx, trees.OpenTree(stagingID), trees.OpenTree(id), getSeed(getTableID(id)))
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, id := range ids {
		trees.RenameTree(getStagingTreeID(getTableID(id)), id)
	}
	return trees.FlushUrgently()
}

// maxSeededTableRowCount bounds the earlier rows of a table, which SeedTables holds in memory.
const maxSeededTableRowCount = 10_000

// seedTree fills staging with the rows of active and of seed.
func seedTree(ctx context.Context, staging, active *writeback.Tree, seed Seed) error {
	values, isTooLarge := map[string][]byte{}, false
	err := scanRows(active, nil, nil, func(key []byte, row Row) bool {
		values[string(key)] = slices.Clone(row.Value)
		isTooLarge = len(values) > maxSeededTableRowCount || !row.Body.IsEmpty()
		return !isTooLarge
	})
	if isTooLarge {
		return errors.New("a table to seed is in use, expected one with few rows and no body")
	}
	if err != nil {
		return err
	}
	loader, err := staging.NewLoader(ctx, seed.EstimateRowCount())
	if err != nil {
		return err
	}
	var encoded []byte
	err = seed.WriteRuns(func(key, value []byte) error {
		encoded = append(appendRowHeader(encoded[:0], Body{}), value...)
		if err := loader.AddRow(key, encoded); err != nil || !loader.IsFull() {
			return err
		}
		return cmp.Or(ctx.Err(), loader.Commit())
	}, loader.Commit)
	if err := errors.Join(err, loader.Commit(), loader.Close()); err != nil {
		return err
	}
	if err := seed.EditRows(values); err != nil {
		return err
	}
	batch := staging.NewBatch()
	for key, value := range values {
		batch.Set([]byte(key), appendRowHeader(nil, Body{}), value)
	}
	return batch.Commit()
}
