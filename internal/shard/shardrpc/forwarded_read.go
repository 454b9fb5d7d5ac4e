package shardrpc

import (
	"cmp"
	"iter"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

// After a switchover, the old primary's nodes forward reads to the new primary,
// and later read their own shards again. So that their answers do not regress at
// that point, a forwarded read is answered only once what it saw has been shipped.
const (
	shippingPollInterval = 20 * time.Millisecond
	shippingTimeout      = 5 * time.Second
	// maxSearchedDeferredCount bounds the work of one read. With more deferred
	// entries in its shard, it waits for the shipped version instead.
	maxSearchedDeferredCount = 1024
	deferredPageLength       = 32
)

// observation is what a read saw in one shard, and how far its shipping has been checked.
type observation struct {
	shard       *shard.Shard
	version     object.Version // The highest that the read saw.
	includesKey func(object.Key) bool

	dirtyTail    uint64 // Above every entry for a change up to version; zero until that is published.
	nextDeferred [shard.PriorityCount]uint64
}

// observeRead returns the observation of a read of readKey. A current version also reveals the deletes of higher ones.
func observeRead(replica *shard.Shard, readKey object.Key, record *object.Record) ([]observation, error) {
	if !readKey.IsCurrentVersion() {
		return []observation{{shard: replica, version: record.GetLatestVersion(), includesKey: func(key object.Key) bool { return key == readKey }}}, nil
	}
	version, err := replica.ReadVersion()
	includesKey := func(key object.Key) bool {
		return key.IsObjectOrVersion() && key.GetObjectKey() == readKey.GetObjectKey()
	}
	return []observation{{shard: replica, version: version, includesKey: includesKey}}, err
}

// makeKeyFilter returns an observation.includesKey for keys. A key of an object or a version stands for that object's whole unit,
// and one without a name for its whole bucket.
func makeKeyFilter(keys iter.Seq[object.Key]) func(object.Key) bool {
	findUnit := func(key object.Key) object.Key {
		if key.IsInUnit() {
			return key.GetObjectKey()
		}
		return key
	}
	included := map[object.Key]bool{}
	for key := range keys {
		included[findUnit(key)] = true
	}
	return func(key object.Key) bool {
		return included[findUnit(key)] || included[object.Key{Bucket: key.GetBucketID()}]
	}
}

// observeUpload returns the observation of a listing of an upload's parts. A completed upload ends on the peer only with the arrival of its object.
func observeUpload(replica *shard.Shard, uploadKey object.Key, isOpen bool) ([]observation, error) {
	version, err := replica.ReadVersion()
	includesKey := func(key object.Key) bool {
		if key.IsObjectOrVersion() {
			return !isOpen && key.GetObjectKey() == uploadKey.GetObjectKey()
		}
		return key == uploadKey || (key.GetNamespace() == object.NamespaceParts && key.GetUploadKey() == uploadKey)
	}
	return []observation{{shard: replica, version: version, includesKey: includesKey}}, err
}

// isShipped reports whether the peer has merged the observed changes. A large body
// holds back the whole shard's shipped version, so the entries of other keys are skipped.
func (o *observation) isShipped() (bool, error) {
	status, err := o.shard.GetStatus()
	switch {
	case err != nil:
		return false, err
	case !o.version.After(status.Shipped):
		return true, nil
	case status.IsCopying || o.version.After(status.Version):
		return false, nil
	}
	head, _, tail := o.shard.GetDirtyRange()
	o.dirtyTail = cmp.Or(o.dirtyTail, tail)
	if head < o.dirtyTail || status.DeferredObjects > maxSearchedDeferredCount {
		return false, nil
	}
	for priority := range shard.Priority(shard.PriorityCount) {
		if isDeferred, err := o.isDeferred(priority); isDeferred || err != nil {
			return false, err
		}
	}
	return true, nil
}

// isDeferred reports whether an observed change is in the deferred list of priority.
func (o *observation) isDeferred(priority shard.Priority) (bool, error) {
	for {
		entries, err := o.shard.ListDeferred(priority, o.nextDeferred[priority], deferredPageLength)
		for _, entry := range entries {
			if entry.OldestChange.Version.After(o.version) {
				return false, err
			}
			if o.includesKey(entry.Key) {
				return true, err
			}
			o.nextDeferred[priority] = entry.Position + 1
		}
		if err != nil || len(entries) < deferredPageLength {
			return false, err
		}
	}
}

// isForwarded reports whether a read comes from a node of the other cluster.
func (s *Server) isForwarded(from topology.NodeID) bool {
	return from.GetSite() == s.transport.GetSelf().GetSite().GetPeer()
}

// ReplyToRead answers a read that reveals the state of keys. If it was forwarded, the reply waits until their changes have been shipped.
func (s *Server) ReplyToRead(request Request, keys iter.Seq[object.Key], reply []byte) error {
	var observed []observation
	if s.isForwarded(request.From) {
		version, err := request.Shard.ReadVersion()
		if err != nil {
			return err
		}
		observed = []observation{{shard: request.Shard, version: version, includesKey: makeKeyFilter(keys)}}
	}
	return s.replyOnceShipped(request, observed, func() error {
		request.Reply(reply)
		return nil
	})
}

// replyOnceShipped calls reply on a worker when everything in observed has been
// shipped. It does not block, and fails with ErrOverloaded after shippingTimeout.
func (s *Server) replyOnceShipped(request Request, observed []observation, reply func() error) error {
	deadline := time.Now().Add(shippingTimeout)
	var poll func(Request) error
	poll = func(request Request) error {
		for ; len(observed) > 0; observed = observed[1:] {
			isShipped, err := observed[0].isShipped()
			if err != nil {
				return err
			}
			if !isShipped {
				break
			}
		}
		if len(observed) == 0 {
			return reply()
		}
		if time.Now().After(deadline) {
			return ErrOverloaded
		}
		s.submitReadLater(request, shippingPollInterval, poll)
		return nil
	}
	return poll(request)
}
