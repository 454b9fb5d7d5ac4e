package shardrpc

import (
	"fmt"

	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

// PullResult says whether a request waited for its object to be pulled from the other cluster.
type PullResult uint8

// The results. They are bits, so that those of several shard requests can be combined.
const (
	PullNone       PullResult = 0
	PullMerged     PullResult = 1 << 0 // The object has every change of the other cluster.
	PullIncomplete PullResult = 1 << 1 // The record is pending, or the reply is late, or the other cluster is unreachable.
	// PullSkipped means that the object may lack a change, but its shard in the other cluster has not returned.
	// It is sent from cluster version 3, because an older gateway would report it as PullMerged.
	PullSkipped PullResult = 1 << 2
)

// Puller merges single objects from the other cluster into one shard, ahead of the drain.
type Puller interface {
	// ShouldPull reports whether the other cluster has returned and may have a change to key that the shard lacks. It does not block.
	ShouldPull(key object.Key) bool
	// IsSkipped reports whether a request for key, for which ShouldPull was false, has the result PullSkipped. It does not block.
	IsSkipped(key object.Key) bool
	// StartPull returns a function that waits briefly for the pull of key, or nil if there is
	// nothing to wait for. local is the shard's record, which may be nil. It does not block.
	StartPull(key object.Key, local *object.Record) (wait func() PullResult)
}

// PullerLookup returns the Puller of a shard that this node leads, or nil if it needs none. It does not block.
type PullerLookup func(topology.ShardID) Puller

// SetPullerLookup makes the requests that depend on an object's state use the Puller that lookup returns.
func (s *Server) SetPullerLookup(lookup PullerLookup) { s.pullerLookup.Store(&lookup) }

// findPuller returns nil unless the record of key may be stale and can be pulled. If it cannot, request gets PullSkipped.
// A request must read the record afterwards: in the other order, the drain could replace it between the two steps.
func (s *Server) findPuller(request *Request, key object.Key) Puller {
	lookup := s.pullerLookup.Load()
	if lookup == nil {
		return nil
	}
	puller := (*lookup)(request.ID)
	if puller == nil || puller.ShouldPull(key) {
		return puller
	}
	if request.pull == PullNone && puller.IsSkipped(key) {
		request.pull = PullSkipped
	}
	return nil
}

// startPullForRead reports whether the read of key waits for a pull. If so, handleReadObject runs again after it.
func (s *Server) startPullForRead(request *Request, key object.Key) (isWaiting bool, err error) {
	puller := s.findPuller(request, key)
	if puller == nil || request.pull != PullNone {
		return false, nil
	}
	local, err := request.Shard.GetRecord(key)
	if err != nil {
		return false, err
	}
	wait := puller.StartPull(key, local)
	if wait == nil {
		return false, nil
	}
	go func(request Request) {
		request.pull, request.unpulled = wait(), local
		// A leader that was deposed meanwhile must leave the pull to its successor.
		submitRead(request, s.readWorkers, s.handleReadObject)
	}(*request)
	return true, nil
}

// findDependency returns nil if the result of write does not depend on the state of its object.
func findDependency(write *shard.Write, method transport.Method) *writeDependency {
	// A bound edit without a condition names no content. A pull would bind it to content that its user has not seen.
	isBound := write.EditFlags&shard.EditBound != 0
	isConditional := write.Condition != nil || (isBound && write.IsRevocation())
	// A copy onto itself fails without a source. Other unconditional edits succeed on an absent key.
	if isSelfCopy := write.Operation == shard.OperationEdit && write.Registers.Has(object.HeadersRegister); isConditional || isBound || isSelfCopy {
		return &writeDependency{Key: write.GetReadKey(), Method: method, IsOnExistence: !isConditional}
	}
	if write.Operation == shard.OperationDelete && write.Versioning == shard.VersioningExact {
		return &writeDependency{Key: shard.MakeRemovalPullKey(write.Key), Method: method} // A removal uncovers another version.
	}
	return nil
}

// findPending returns the pending record of key, if the shard enforces one, and then marks the request as
// incomplete. A read must precede the lookup of the local record with it, or a merge between the two would hide both.
func (r *Request) findPending(key object.Key) (*object.Record, error) {
	pending, err := r.Shard.FindEnforcedPending(key)
	if pending != nil {
		r.pull = PullIncomplete
	}
	return pending, err
}

// handleDependentWrite passes a write to the handler of its method, after a pull if its object needs one.
func (s *Server) handleDependentWrite(request Request) {
	var dependency writeDependency
	var err error
	request.Payload, err = dependency.UnmarshalMsg(request.Payload)
	propose := s.writeHandlers[dependency.Method]
	if err != nil || propose == nil {
		request.ReplyError(fmt.Errorf("dependent write with method %d is malformed", dependency.Method))
		return
	}
	puller := s.findPuller(&request, dependency.Key)
	if puller == nil && !request.Shard.MayHavePending() {
		propose(request)
		return
	}
	pullAndPropose := func(request Request) error {
		local, err := request.Shard.GetRecord(dependency.Key)
		if err != nil {
			return err
		}
		var wait func() PullResult
		if puller != nil && (!dependency.IsOnExistence || local == nil || !local.IsVisible()) {
			wait = puller.StartPull(dependency.Key, local)
		}
		if wait == nil {
			if _, err = request.findPending(dependency.Key); err == nil {
				propose(request)
			}
			return err
		}
		go func() {
			request.pull = wait()
			propose(request)
		}()
		return nil
	}
	if !s.readWorkers.submitTask(readTask{request: request, handler: pullAndPropose}) {
		request.ReplyError(ErrOverloaded)
	}
}
