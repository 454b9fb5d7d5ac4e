package gateway

import (
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
)

// settledRead is the evidence of one read: no epoch before epoch can change the record that it returned.
// A key is settled for a request if that epoch is at least the one in which the request takes effect.
type settledRead struct {
	key      object.Key // Of the object, not of a version.
	epoch    object.Epoch
	previous *settledRead
}

// GetSettledEpoch returns an epoch such that no earlier one can change the result of the request's
// latest read of the object. It returns zero if the request has not read the object.
func (r *PullRecorder) GetSettledEpoch(bucket Bucket, name string) object.Epoch {
	key := bucket.makeKey(name)
	for read := r.settled.Load(); read != nil; read = read.previous {
		if read.key == key {
			return read.epoch
		}
	}
	return 0
}

// isKeyUnsettled reports whether the rules for an unsettled key apply to a request on the named object that takes effect in epoch.
func (b Bucket) isKeyUnsettled(configuration *control.Configuration, name string, epoch object.Epoch) bool {
	if configuration.ClusterVersion < release.VersionSettledKeys || !configuration.HasUndrainedEpoch() {
		return false
	}
	return b.Pulls == nil || b.Pulls.GetSettledEpoch(b, name) < epoch
}

// recordSettledEpoch stores the evidence of a read of key for GetSettledEpoch. configuration must precede the read.
func (b Bucket) recordSettledEpoch(configuration *control.Configuration, key object.Key, reply *shardrpc.ObjectReply) {
	if b.Pulls == nil {
		return
	}
	read := &settledRead{key: key.GetObjectKey(), epoch: computeSettledEpoch(configuration, b.Bucket, key, reply)}
	for !b.Pulls.settled.CompareAndSwap(read.previous, read) {
		read.previous = b.Pulls.settled.Load()
	}
}

func computeSettledEpoch(configuration *control.Configuration, bucket *control.Bucket, key object.Key, reply *shardrpc.ObjectReply) object.Epoch {
	if !configuration.HasUndrainedEpoch() {
		return configuration.Epoch
	}
	epoch := configuration.DrainedThrough + 1
	// No register is older than the content. The tombstone of the null version says nothing about the other versions.
	if record := reply.Record; record != nil && (record.IsVisible() || !key.IsCurrentVersion()) {
		epoch = max(epoch, record.Content.GetOrigin().Epoch)
	}
	switch {
	case configuration.HasUndrainedSkippedEpoch(): // The owners and the backlogs of skipped epochs are unknown.
		return epoch
	case !configuration.FindUndrainedKeys(bucket).ContainsKey(key):
		return configuration.Epoch
	default:
		return max(epoch, reply.SettledEpoch)
	}
}
