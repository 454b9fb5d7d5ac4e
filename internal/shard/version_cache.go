package shard

import (
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:ignore versionCache noRows

// versionCache holds what a transaction last read about the rows of one object. A versioned write needs it several times.
type versionCache struct {
	key       object.Key // Of the object; zero if the cache is empty.
	rowKey    []byte     // Of summary.
	summary   versionSummary
	lacksNull bool           // The row of the null version is known not to exist.
	lifetimes *lifetimeIndex // Nil until it is needed.
}

// loadSummary returns the summary of the object key, which is valid until the next call.
func (c *versionCache) loadSummary(rows rowReader, key object.Key) (*versionSummary, error) {
	if c.key == key {
		return &c.summary, nil
	}
	c.key, c.rowKey, c.lacksNull, c.lifetimes = object.Key{}, appendObjectKey(c.rowKey[:0], prefixVersionSummary, key), false, nil
	err := c.summary.loadRow(rows, c.rowKey)
	if err == nil {
		c.key = key
	}
	return &c.summary, err
}

// getLifetimeIndex is openLifetimeIndex that shares the decoded nodes among the reads and writes of a transaction.
func (v view) getLifetimeIndex(key object.Key) *lifetimeIndex {
	c := v.versionCache
	if c == nil || c.key != key {
		return openLifetimeIndex(v.rows, key)
	}
	if c.lifetimes == nil {
		c.lifetimes = openLifetimeIndex(v.rows, key)
	}
	return c.lifetimes
}

// isKnownAbsent reports true if the cache of v shows that key has no row.
func (v view) isKnownAbsent(key object.Key) bool {
	c := v.versionCache
	if c == nil || !key.IsVersion() {
		return c != nil && c.lacksNull && c.key == key
	}
	return v.state.hasSummaries() && c.key == key.GetObjectKey() && key.GetVersionID().Compare(c.summary.highest) > 0
}

// noRows is a rowReader whose lookups find nothing. It has no iterator.
type noRows struct{ rowReader }

func (noRows) Get([]byte) (_ rowstore.Row, found bool, _ error) { return rowstore.Row{}, false, nil }

// recordNullRow tells c, which may be nil, whether the row of key exists. It ignores the keys of other records than its null version.
func (c *versionCache) recordNullRow(key object.Key, exists bool) {
	if c != nil && c.key == key {
		c.lacksNull = !exists
	}
}

// loadReplacedVersion is loadCurrentVersion for w, unless w needs only the position and the date of the current version.
// If no date of the key is recent, any earlier one gives w the same date, so the summary stands in for the head, which may be on the disk.
func (w *Write) loadReplacedVersion(tx *transaction, row *recordRow) error {
	isPlain := w.Operation != OperationEdit && w.Operation != OperationEditLock && w.Condition == nil && !w.isSelfCopy() && !w.IsImportOpen
	if !isPlain || !tx.state.hasSummaries() || tx.state.prefixes.UnsweptCount > 0 {
		return tx.loadCurrentVersion(tx.getCursorSource(), row, w.Key)
	}
	summary, err := tx.buffers.versions.loadSummary(tx.batch, w.Key)
	if err != nil {
		return err
	}
	if !summary.hasHead() || summary.latestDate >= w.Time-2*maxGatewayOffset {
		return tx.loadCurrentVersion(tx.getCursorSource(), row, w.Key)
	}
	row.Record = object.Record{Content: object.Content{Flags: object.ContentHasVersionID}, Headers: object.Headers{ModifiedAt: summary.latestDate}}
	if row.Record.SetVersions(object.AllRegisters, summary.head.Version); summary.head.Source != (object.Version{}) {
		row.Record.Content.Source = new(summary.head.Source)
	}
	return tx.getView().loadNullIfCurrent(row, w.Key)
}
