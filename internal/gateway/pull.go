package gateway

import (
	"cmp"
	"sync/atomic"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
)

// PullRecorder records whether the operations of one request waited for objects to be pulled
// from the other cluster. It is safe for concurrent use.
type PullRecorder struct {
	results atomic.Uint32
	pending atomic.Pointer[pendingRead] // The latest.
	settled atomic.Pointer[settledRead] // The latest.
	change  atomic.Pointer[pulledChange]
	limited atomic.Pointer[limitedRead] // The latest.
}

// pendingRead is a read whose record will be replaced once a body has arrived from the other cluster.
type pendingRead struct {
	key      object.Key
	record   *object.Record
	previous *pendingRead
}

// FindPending returns the record that will replace the one that the request has read, or nil. An access needs the permission of both.
func (r *PullRecorder) FindPending(bucket Bucket, name string, id object.VersionID) *object.Record {
	for read := r.pending.Load(); read != nil; read = read.previous {
		if read.key == bucket.makeVersionKey(name, id) {
			return read.record
		}
	}
	return nil
}

// HasPulled reports whether any operation waited for a pull.
func (r *PullRecorder) HasPulled() bool {
	return shardrpc.PullResult(r.results.Load())&^shardrpc.PullSkipped != 0
}

// IsIncomplete reports whether any operation proceeded without the object that it waited for,
// or if one waited for a pull and another had to skip its own.
func (r *PullRecorder) IsIncomplete() bool {
	results := shardrpc.PullResult(r.results.Load())
	return results&shardrpc.PullIncomplete != 0 || results == shardrpc.PullMerged|shardrpc.PullSkipped
}

func (b Bucket) recordPull(result shardrpc.PullResult) {
	if result != shardrpc.PullNone && b.Pulls != nil {
		b.Pulls.results.Or(uint32(result))
	}
}

// recordPending stores the result of a read of key for FindPending. record may be nil.
func (b Bucket) recordPending(key object.Key, record *object.Record) {
	if record == nil || b.Pulls == nil {
		return
	}
	record.Content.Owner = cmp.Or(record.Content.Owner, b.Owner) // A tombstone has none.
	read := &pendingRead{key: key, record: record}
	for !b.Pulls.pending.CompareAndSwap(read.previous, read) {
		read.previous = b.Pulls.pending.Load()
	}
}
