package gateway

import "github.com/epochstore/epochstore/internal/object"

// limitedRead holds the access limits that one read of key has returned.
type limitedRead struct {
	key      object.Key
	limits   []object.AccessLimit
	previous *limitedRead
}

// ListAccessLimits returns the limits on the record of the request's latest read of a version. An access needs the permission of each.
func (r *PullRecorder) ListAccessLimits(bucket Bucket, name string, id object.VersionID) []object.AccessLimit {
	for read := r.limited.Load(); read != nil; read = read.previous {
		if read.key == bucket.makeVersionKey(name, id) {
			return read.limits
		}
	}
	return nil
}

// recordAccessLimits stores the result of a read of key for ListAccessLimits.
func (b Bucket) recordAccessLimits(key object.Key, limits []object.AccessLimit) {
	if b.Pulls == nil || (len(limits) == 0 && b.Pulls.limited.Load() == nil) {
		return
	}
	read := &limitedRead{key: key, limits: limits}
	for !b.Pulls.limited.CompareAndSwap(read.previous, read) {
		read.previous = b.Pulls.limited.Load()
	}
}
