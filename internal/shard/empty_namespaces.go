package shard

import (
	"math"
	"sync/atomic"

	"github.com/epochstore/epochstore/internal/object"
)

//msgp:ignore emptyNamespaces

// emptyNamespaces caches the buckets, by an ID that includes a namespace, that have no record. Finding that
// out takes a seek in every level of the index, and a sender needs it for each body that it ships.
//
// A slot is zero, the ID of such a bucket, or slotWasWritten.
type emptyNamespaces [1 << emptyNamespaceSlotBits]atomic.Uint64

const (
	emptyNamespaceSlotBits = 10
	// slotWasWritten is final, so that a search which began before a record was committed cannot cache its result.
	slotWasWritten = math.MaxUint64
)

func (e *emptyNamespaces) getSlot(bucket object.BucketID) *atomic.Uint64 {
	return &e[uint64(bucket)*0x9e3779b97f4a7c15>>(64-emptyNamespaceSlotBits)]
}

// recordWrite must be called before a record at key is committed.
func (e *emptyNamespaces) recordWrite(key object.Key) {
	if !key.IsObject() {
		e.getSlot(key.Bucket).Store(slotWasWritten)
	}
}

// mayHaveRecords is view.mayHaveRecords for the applied state, and for a namespace other than that of objects.
func (s *Shard) mayHaveRecords(bucket object.BucketID) (bool, error) {
	slot := s.emptyNamespaces.Load().getSlot(bucket)
	cached := slot.Load()
	if cached == uint64(bucket) {
		return false, nil
	}
	found, err := s.getView().mayHaveRecords(bucket)
	if !found && err == nil && cached != slotWasWritten {
		slot.CompareAndSwap(cached, uint64(bucket))
	}
	return found, err
}
