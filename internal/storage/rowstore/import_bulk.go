package rowstore

import (
	"context"

	"github.com/epochstore/epochstore/internal/storage/snapshot"
	"github.com/epochstore/epochstore/internal/storage/writeback"
)

const (
	// minBulkRowCount is about the rows of one flush. A smaller table gains nothing from sstables of its own.
	minBulkRowCount = 50_000
	// maxDeferredRowCount bounds bulkImport.deferred.
	maxDeferredRowCount = 20_000
)

// bulkImport writes the rows of a large table straight into sstables of the last level, so that no compaction rewrites them.
type bulkImport struct {
	loader *writeback.Loader
	// deferred holds the rows since the loader's last commit whose bodies are in the log. They
	// need a batch, and if that were flushed first, the sstable around them would have to enter level 0.
	deferred []snapshot.Row
	encoded  []byte
}

// Prepare implements snapshot.Target. A large table is loaded in bulk, unless an interrupted import has left rows to reuse.
func (i *Import) Prepare(ctx context.Context, rowCount int64) error {
	if rowCount < minBulkRowCount {
		return nil
	}
	if isRenewed, err := i.renewEmptyStaging(); err != nil || !isRenewed {
		return err
	}
	loader, err := i.tree.NewLoader(ctx, rowCount)
	if err == nil {
		i.bulk = &bulkImport{loader: loader}
	}
	return err
}

// renewEmptyStaging replaces a staging tree without rows, which may have deletions that would hide loaded rows.
func (i *Import) renewEmptyStaging() (isRenewed bool, err error) {
	t := i.table
	t.lock()
	defer t.unlock()
	if t.currentImport != i {
		return false, errImportCanceled
	}
	if hasStagedRows, err := hasRows(i.tree); err != nil || hasStagedRows {
		return false, err
	}
	t.resetStagingLocked()
	i.tree, t.currentImport = t.staging, i
	return true, nil
}

// loadRows is StageRows for a bulk import.
func (i *Import) loadRows(rows []snapshot.Row, isLastPage bool) ([]snapshot.Row, error) {
	b := i.bulk
	for index := range rows {
		row := &rows[index]
		if row.BodyLength > 0 {
			b.deferred = append(b.deferred, *row)
			continue
		}
		b.encoded = append(appendRowHeader(b.encoded[:0], getPackedBody(row)), row.Value...)
		if err := b.loader.AddRow(row.Key, b.encoded); err != nil {
			return nil, err
		}
	}
	if !isLastPage && !b.loader.IsFull() && len(b.deferred) < maxDeferredRowCount {
		return nil, nil
	}
	if err := i.commitLoader(); err != nil {
		return nil, err
	}
	batch := i.newBatch()
	missing, err := i.reuseActiveBodies(batch, b.deferred)
	batch.recordError(err)
	b.deferred = nil
	return missing, batch.Commit()
}

// commitLoader fails unless i still owns the staging tree.
func (i *Import) commitLoader() error {
	i.table.lock()
	defer i.table.unlock()
	if i.table.currentImport != i {
		return errImportCanceled
	}
	return i.bulk.loader.Commit()
}

func (i *Import) closeBulk() error {
	if i.bulk == nil {
		return nil
	}
	defer func() { i.bulk = nil }()
	return i.bulk.loader.Close()
}
