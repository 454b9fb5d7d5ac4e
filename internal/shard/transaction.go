package shard

import (
	"fmt"

	"github.com/epochstore/epochstore/internal/shard/blobtable"
	"github.com/epochstore/epochstore/internal/shard/packtable"
	"github.com/epochstore/epochstore/internal/shard/rowcodec"
	"github.com/epochstore/epochstore/internal/shard/rowqueue"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/topology"
)

//msgp:ignore transaction buffers view

// transaction is the context of one call of Shard.Apply.
type transaction struct {
	*Shard
	batch           *rowcodec.Batch
	bodies          segmentlog.Location // The current command's bodies.
	changedSessions []topology.NodeID
	packs           packtable.Transaction
	blobs           blobtable.Transaction
}

// buffers are reused from one command to the next, because a batch copies what it is given.
type buffers struct {
	batch             rowcodec.Batch
	commands          commandDecoder
	row               recordRow
	replacement       storedRecord
	comparison        []byte
	usage             usageChanges
	dirty, tombstones rowqueue.Writer
}

// view is a shard's rows, with a state that is not newer than they are.
type view struct {
	rows  rowcodec.Reader
	state *state
}

func (s *Shard) getView() view { return view{rows: s.table.Load(), state: s.published.Load()} }

func (tx *transaction) getView() view { return view{rows: tx.batch, state: &tx.state} }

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
	return body, nil
}
