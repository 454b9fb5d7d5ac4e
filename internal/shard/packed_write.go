package shard

import (
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:vartuple PackedBody

// PackedBody is the inline body of a put, which its gateway has written as a pack of its own.
type PackedBody struct {
	Pack   CommitPack
	Extent pack.Extent
}

// putPackedBody commits the pack, runs the put and closes the pack, which drops it if the put was refused.
func (w *Write) putPackedBody(tx *transaction, result *WriteResult) (status WriteStatus, err error) {
	err = tx.usePack(&w.Packed.Pack, func() (err error) {
		status, err = w.changeRecord(tx, result)
		return err
	})
	return status, err
}

func (tx *transaction) attachPackedBody(extent pack.Extent) (rowstore.Body, WriteStatus, error) {
	body, err := tx.findPackedBody(extent)
	if err != nil || body.IsEmpty() {
		return body, StatusMissingChunks, err
	}
	return body, StatusApplied, tx.referenceBody(body)
}
