package shard

import (
	"bytes"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/tinylib/msgp/msgp"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/topology"
)

//msgp:ignore transaction buffers view

// transaction is the context of one call of Shard.Apply.
type transaction struct {
	*Shard
	batch           *rowstore.Batch
	command         Command                // The current one.
	bodies          segmentlog.Location    // The current command's bodies.
	bodyData        []byte                 // The bytes at bodies.
	clusterVersion  release.ClusterVersion // Of the current Write; zero for other commands.
	hold            holdRule               // Of the current command.
	changedSessions []topology.NodeID
	packs           packCounters
	mergeTime       int64 // Merge.ReceivedAt of the current Merge; zero for other commands.
}

// buffers are reused from one command to the next, because a batch copies what it is given.
type buffers struct {
	key, value      []byte
	commands        commandDecoder
	row             recordRow
	replacement     storedRecord
	comparison      []byte
	versions        versionCache
	usage           usageChanges
	keyChanges      keyChanges                    // Of the unit that is being merged.
	editCache       keyEditCache                  // Of that unit.
	plan            unitPlan                      // Of that unit.
	rowsBeforeMerge map[object.Key]rowBeforeMerge // Of the current Merge. See loadRowBeforeMerge.
	// The last pages of the queues.
	dirtyPage, tombstonePage queuePage
}

// rowReader is a table, a snapshot, or a batch that also sees its own writes.
type rowReader interface {
	Get(key []byte) (rowstore.Row, bool, error)
	NewIterator(lower, upper []byte) (rowstore.Iterator, error)
}

// view is a shard's rows, with a state that is not newer than they are.
type view struct {
	rows         rowReader
	state        *state
	editCache    *keyEditCache    // May be nil.
	versionCache *versionCache    // Nil outside a transaction.
	sparseRows   *sparseRowFilter // May be nil.
}

func (s *Shard) getView() view { return view{rows: s.table.Load(), state: s.published.Load()} }

// getFilteredView is getView for a reader that needs no single moment. It may miss a sparse row that the open batch deletes.
func (s *Shard) getFilteredView() view {
	source := s.getView()
	source.sparseRows = s.sparseRows.Load()
	return source
}

func (tx *transaction) getView() view {
	return view{rows: tx.batch, state: &tx.state, versionCache: &tx.buffers.versions, sparseRows: tx.sparseRows.Load()}
}

// getValue decodes the row at key into value, and reports whether it exists.
func getValue(reader rowReader, key []byte, value msgp.Unmarshaler) (bool, error) {
	row, found, err := reader.Get(key)
	if err != nil || !found {
		return false, err
	}
	return true, decodeValue(key, row, value)
}

// rowReadCounter is nil except in the tests that bound the rows of a command. It counts the decoded rows of all shards.
var rowReadCounter atomic.Pointer[atomic.Int64]

func observeRowRead() {
	if counter := rowReadCounter.Load(); counter != nil {
		counter.Add(1)
	}
}

func decodeValue(key []byte, row rowstore.Row, value msgp.Unmarshaler) error {
	observeRowRead()
	if _, err := value.UnmarshalMsg(row.Value); err != nil {
		return fmt.Errorf("decode row %q: %w", key, err)
	}
	return nil
}

// makePositionKey returns a key that is valid until the next call.
func (tx *transaction) makePositionKey(prefix byte, position uint64) []byte {
	tx.buffers.key = appendPositionKey(tx.buffers.key[:0], prefix, position)
	return tx.buffers.key
}

func (tx *transaction) setValue(key []byte, value msgp.Marshaler) {
	tx.setRow(key, value, rowstore.Body{})
}

func (tx *transaction) setRow(key []byte, value msgp.Marshaler, body rowstore.Body) {
	if tx.onViolation != nil {
		tx.checkRowWrite(key, value)
	}
	tx.buffers.value = codec.Append(tx.buffers.value[:0], value)
	tx.countSparseRow(key, true)
	tx.batch.Set(key, tx.buffers.value, body)
}

// takeBody consumes the next size bytes of the current command's bodies.
func (tx *transaction) takeBody(size int64, crc uint32) (rowstore.Body, error) {
	if size < 0 || size > int64(tx.bodies.Length) {
		return rowstore.Body{}, fmt.Errorf("body of %d bytes exceeds the %d bytes left in the command", size, tx.bodies.Length)
	}
	if size == 0 {
		return rowstore.Body{}, nil
	}
	body := rowstore.Body{Location: tx.bodies.Slice(0, int(size)), CRC: crc}
	tx.bodies = tx.bodies.Slice(int(size), int(tx.bodies.Length)-int(size))
	tx.detectPlaceholder(body, tx.bodyData[:size])
	tx.bodyData = tx.bodyData[size:]
	return body, nil
}

// placeholderPrefix starts every placeholder. Comparing it first spares almost all other bodies a checksum.
var placeholderPrefix [64]byte

// detectPlaceholder marks body as lost if data, its bytes in the log, are the zeros that the other cluster ships
// for a written-off body. It changes no row, so replicas of different releases stay equal.
func (tx *transaction) detectPlaceholder(body rowstore.Body, data []byte) {
	if len(data) > 0 && bytes.HasPrefix(placeholderPrefix[:], data[:min(len(data), len(placeholderPrefix))]) && object.ComputeCRC(data) != body.CRC {
		tx.batch.MarkBodyLost(body)
	}
}

// scanValues decodes each row in [lower, upper) and passes it to visit, until
// visit returns false. The row key is valid only during the call.
func scanValues[T any, P interface {
	*T
	msgp.Unmarshaler
}](table rowReader, lower, upper []byte, visit func(rowKey []byte, value *T) bool) error {
	iterator, err := table.NewIterator(lower, upper)
	if err != nil {
		return err
	}
	return scanIterator[T, P](iterator, visit)
}

// scanIterator is scanValues for the rows of iterator, which it closes.
func scanIterator[T any, P interface {
	*T
	msgp.Unmarshaler
}](iterator rowScanner, visit func(rowKey []byte, value *T) bool) (err error) {
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for valid := iterator.First(); valid; valid = iterator.Next() {
		value := new(T)
		if err := decodeValue(iterator.Key(), iterator.Row(), P(value)); err != nil {
			return err
		}
		if !visit(iterator.Key(), value) {
			break
		}
	}
	return nil
}
