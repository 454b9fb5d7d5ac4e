package bodystore

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/storage/snapshot"
)

const (
	replicaTimeout = 10 * time.Second
	// remoteTimeout is below the timeout of a user's read, which may be waiting.
	remoteTimeout = 4 * time.Second
)

// ReplicaFetcher sends request, an encoded snapshot.Row, to the other replicas
// of a table, one after the other, until accept returns true for a reply.
type ReplicaFetcher func(ctx context.Context, tableID uint32, request []byte, accept func(reply []byte) bool)

// RemoteFetcher returns the body of row from outside the table's replicas, or nil.
type RemoteFetcher func(ctx context.Context, tableID uint32, row snapshot.Row) []byte

// Sources supplies verified copies of corrupt bodies. The zero Sources has none. It is safe for concurrent use.
type Sources struct {
	fetchReplica atomic.Pointer[ReplicaFetcher]
	fetchRemote  atomic.Pointer[RemoteFetcher]
}

// SetReplicaFetcher enables FetchReplicaCopy.
func (s *Sources) SetReplicaFetcher(fetch ReplicaFetcher) { s.fetchReplica.Store(&fetch) }

// SetRemoteFetcher enables FetchRemoteCopy.
func (s *Sources) SetRemoteFetcher(fetch RemoteFetcher) { s.fetchRemote.Store(&fetch) }

// FetchReplicaCopy returns another replica's copy of the body of row, or nil.
func (s *Sources) FetchReplicaCopy(ctx context.Context, tableID uint32, row snapshot.Row) (data []byte) {
	fetch := s.fetchReplica.Load()
	if fetch == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, replicaTimeout)
	defer cancel()
	(*fetch)(ctx, tableID, row.Encode(), func(reply []byte) bool {
		if row.MatchesBody(reply) {
			data = reply
		}
		return data != nil
	})
	return data
}

// FetchRemoteCopy returns the other cluster's copy of the body of row, or nil.
func (s *Sources) FetchRemoteCopy(ctx context.Context, tableID uint32, row snapshot.Row) []byte {
	fetch := s.fetchRemote.Load()
	if fetch == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, remoteTimeout)
	defer cancel()
	if data := (*fetch)(ctx, tableID, row); row.MatchesBody(data) {
		return data
	}
	return nil
}
