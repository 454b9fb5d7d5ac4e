package packstore

import (
	"context"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/topology"
)

// A builder of the other cluster sends a fragment only to a node that has granted it. This file has that protocol, and remote_distribution.go uses it.

// grantKey needs no fragment index, because a node holds at most one fragment of a pack.
type grantKey struct {
	pack     pack.ID
	encoding uint32
}

// grantTable holds the grants that no stream has claimed. The zero value is empty.
type grantTable struct {
	mutex  sync.Mutex
	grants map[grantKey]*incomingGrant
}

type incomingGrant struct {
	cancel context.CancelFunc
	// These are guarded by the table's mutex, and describe the fragment's write. See scheduler.Grant.Release.
	writeTime  time.Duration
	isComplete bool
}

// requestGrant waits until node permits the fragment of request. After a success the caller sends it or calls returnGrant.
func (s *Store) requestGrant(ctx context.Context, node topology.NodeID, request *grantRequest) error {
	_, err := s.options.Transport.Call(ctx, node, transport.LaneBackground, methodRequestGrant, codec.Encode(request))
	if err != nil {
		s.returnGrant(node, request)
	}
	return err
}

func (s *Store) returnGrant(node topology.NodeID, request *grantRequest) {
	s.options.Transport.Send(node, transport.LaneBackground, methodReturnGrant, codec.Encode(request))
}

func (s *Store) handleRequestGrant(request *transport.Request) {
	var requested grantRequest
	if _, err := requested.UnmarshalMsg(request.Payload); err != nil {
		request.ReplyError(err)
		return
	}
	ctx, cancel := context.WithCancel(s.newContext(requested.Class))
	key, entry := grantKey{requested.Pack, requested.Encoding}, &incomingGrant{cancel: cancel}
	s.grants.addGrant(key, entry)
	s.serveRequest(request, func() error {
		defer s.grants.removeGrant(key, entry)
		defer context.AfterFunc(request.GetContext(), cancel)()
		grant, err := s.inflow.Acquire(ctx, max(requested.Size, 0))
		if err != nil {
			return err
		}
		request.Reply()
		_ = wait.Sleep(ctx, streamTimeout) // Until the stream ends, or the grant returns or expires.
		s.grants.mutex.Lock()
		defer s.grants.mutex.Unlock()
		grant.Release(entry.writeTime, entry.isComplete)
		return nil
	})
}

func (s *Store) handleReturnGrant(request *transport.Request) {
	var returned grantRequest
	if _, err := returned.UnmarshalMsg(request.Payload); err != nil {
		return
	}
	if entry := s.grants.claimGrant(grantKey{returned.Pack, returned.Encoding}); entry != nil {
		entry.cancel()
	}
}

func (t *grantTable) addGrant(key grantKey, entry *incomingGrant) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.grants == nil {
		t.grants = map[grantKey]*incomingGrant{}
	}
	t.grants[key] = entry
}

func (t *grantTable) removeGrant(key grantKey, entry *incomingGrant) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if entry.cancel(); t.grants[key] == entry { // The builder may have asked again.
		delete(t.grants, key)
	}
}

// claimGrant returns the grant of key to its first caller, which must end it. Other callers get nil.
func (t *grantTable) claimGrant(key grantKey) *incomingGrant {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry := t.grants[key]
	delete(t.grants, key)
	return entry
}

func (t *grantTable) endGrant(entry *incomingGrant, writeTime time.Duration, isComplete bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry.writeTime, entry.isComplete = writeTime, isComplete
	entry.cancel()
}
