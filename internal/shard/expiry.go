package shard

import (
	"fmt"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

//msgp:vartuple ExpireObjects Expiry

// ExpireObjects applies lifecycle rules. Each of its Expiries is fenced like a Write,
// and is skipped if its condition fails, so the command is idempotent. Its result is the number of applied Expiries.
type ExpireObjects struct {
	// These are as in Write.
	Epoch    object.Epoch
	Revision uint64
	Time     int64

	MarkerOwner    object.UserID
	Expiries       []Expiry
	ClusterVersion release.ClusterVersion // As in Write.
	HoldEpoch      object.Epoch           // As in Write.
	LockTime       int64                  // LockRequest.Time, or zero unless the bucket has object lock.
}

// Expiry is a conditional delete, or the abort of UploadID if that is set. Its fields are as in Write.
type Expiry struct {
	Key        object.Key
	Versioning Versioning
	Condition  Condition
	UploadID   *object.UploadID
}

func (e *ExpireObjects) makeWrite(expiry Expiry) *Write {
	write := &Write{
		Epoch: e.Epoch, Revision: e.Revision, Time: e.Time, Operation: OperationDelete, Record: &object.Record{Content: object.Content{Owner: e.MarkerOwner}},
		Key: expiry.Key, Versioning: expiry.Versioning, Condition: &expiry.Condition, UploadID: expiry.UploadID, ClusterVersion: e.ClusterVersion,
		HoldEpoch: e.HoldEpoch,
	}
	if e.LockTime != 0 {
		write.Lock = &LockRequest{Time: e.LockTime}
	}
	if expiry.UploadID != nil {
		write.Operation = OperationAbortUpload
	}
	return write
}

func (e *ExpireObjects) apply(tx *transaction) (any, error) {
	var appliedCount uint64
	for _, expiry := range e.Expiries {
		status, err := e.makeWrite(expiry).executeRequest(tx, new(WriteResult))
		if err != nil {
			return nil, err
		}
		if status == StatusApplied {
			appliedCount++
		}
	}
	return appliedCount, nil
}

func (e *ExpireObjects) validate(int64) error {
	for index, expiry := range e.Expiries {
		if err := e.makeWrite(expiry).validate(0); err != nil {
			return fmt.Errorf("expiry %d: %w", index, err)
		}
	}
	return nil
}
