package gateway

import (
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/topology"
)

// settledRead is the evidence of one read: no epoch before epoch can change the record that it returned.
// A key is settled for a request if that epoch is at least the one in which the request takes effect.
type settledRead struct {
	key       object.Key // Of the object, not of a version.
	epoch     object.Epoch
	isShipped bool // The other cluster has the record.
	previous  *settledRead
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

// IsLastReadShipped reports whether the other cluster has the record that the request read last.
func (r *PullRecorder) IsLastReadShipped() bool {
	read := r.settled.Load()
	return read != nil && read.isShipped
}

// isKeyUnsettled reports whether the rules for an unsettled key apply to a request on the named object that takes effect in epoch.
func (b Bucket) isKeyUnsettled(configuration *control.Configuration, name string, epoch object.Epoch) bool {
	if configuration.ClusterVersion < release.VersionSettledKeys {
		return false
	}
	if b.Pulls != nil {
		if settled := b.Pulls.GetSettledEpoch(b, name); settled != 0 { // A drain that has ended since may have changed what it read.
			return settled < epoch
		}
	}
	return configuration.HasUndrainedEpoch()
}

// recordSettledEpoch stores the evidence of a read of key for GetSettledEpoch.
func (b Bucket) recordSettledEpoch(key object.Key, epoch object.Epoch, isShipped bool) {
	if b.Pulls == nil {
		return
	}
	read := &settledRead{key: key.GetObjectKey(), epoch: epoch, isShipped: isShipped}
	for !b.Pulls.settled.CompareAndSwap(read.previous, read) {
		read.previous = b.Pulls.settled.Load()
	}
}

// readScope is where a read of bucket runs. configuration precedes the read, because a drain that ends afterwards settles nothing that it returned.
// Each of its methods returns an epoch such that no earlier one can change the result of that read.
type readScope struct {
	configuration *control.Configuration
	bucket        *control.Bucket
	cluster       topology.Site
}

func (s readScope) findListingEpoch() object.Epoch {
	if s.configuration.FindUnsettledKeys(s.bucket, s.cluster).IsEmpty() {
		return s.configuration.Epoch
	}
	return s.configuration.DrainedThrough + 1
}

// findKeyEpoch holds for every record of the object of key, including its open uploads.
func (s readScope) findKeyEpoch(key object.Key) object.Epoch {
	if !s.configuration.FindUnsettledKeys(s.bucket, s.cluster).ContainsKey(key) {
		return s.configuration.Epoch
	}
	return s.configuration.DrainedThrough + 1
}

// findUploadEpoch ignores the shard's evidence, because the filter of a backlog has no uploads. upload may be nil.
func (s readScope) findUploadEpoch(key object.Key, upload *shard.Upload) object.Epoch {
	if upload == nil {
		return s.findKeyEpoch(key)
	}
	return max(s.findKeyEpoch(key), upload.Record.Content.Version.Epoch)
}

func (s readScope) findRecordEpoch(key object.Key, reply *shardrpc.ObjectReply) object.Epoch {
	epoch := s.findKeyEpoch(key)
	if record := reply.Record; record != nil && s.isContentDecisive(key, record) {
		epoch = max(epoch, record.Content.GetOrigin().Epoch) // No register is older than the content.
	}
	if s.configuration.HasUndrainedSkippedEpoch() { // The owners and the backlogs of skipped epochs are unknown.
		return epoch
	}
	return max(epoch, reply.SettledEpoch)
}

// isContentDecisive reports whether no write that precedes the content of record can change a read of key.
// The tombstone of the null version says nothing about the other versions.
func (s readScope) isContentDecisive(key object.Key, record *object.Record) bool {
	switch {
	case record.IsVisible():
		return true
	case key.IsObject() && s.configuration.HasUndrainedSkippedEpoch(): // The bucket may turn out to be versioned.
		return record.Content.Flags&object.ContentIsImplicitMarker != 0
	}
	return !key.IsCurrentVersion()
}
