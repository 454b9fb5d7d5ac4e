package shardrpc

import (
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

// A body never changes once it has a version or a blob ID. So after the leader
// has named the current one, any replica that stores it can supply the bytes, and
// a replica in the caller's process does so without the network.

// HasLocalReplica reports whether this node stores shard id. s may be nil.
func (s *Server) HasLocalReplica(id topology.ShardID) bool {
	return s != nil && s.host.GetGroup(multiraft.GroupID(id)) != nil
}

// ReadLocalBody reads the inline body of content into buffer. It reports false
// if this node has no readable copy of that version.
func (s *Server) ReadLocalBody(address Address, key object.Key, content *object.Content, buffer []byte) (body []byte, found bool) {
	found = s.readLocalShard(address, func(replica *shard.Shard) (err error) {
		_, body, err = replica.ReadObjectInto(key, buffer, func(local *object.Record) bool {
			return local.Content.Version == content.Version && local.Content.InlineCRC == content.InlineCRC
		})
		return err
	})
	return body, found && int64(len(body)) == content.Size
}

// ReadLocalChunk reads a chunk into buffer. It reports false if this node has no
// readable copy. Unlike Router.ReadChunk, it does not delay the blob's collection.
func (s *Server) ReadLocalChunk(address Address, request ChunkRequest, buffer []byte) (chunk []byte, found bool) {
	found = s.readLocalShard(address, func(replica *shard.Shard) (err error) {
		chunk, _, err = replica.ReadStoredChunk(request.Blob, request.Index, buffer)
		return err
	})
	return chunk, found
}

// readLocalShard reports whether there is a local replica on which read succeeded.
func (s *Server) readLocalShard(address Address, read func(*shard.Shard) error) bool {
	s.localReadMutex.RLock()
	defer s.localReadMutex.RUnlock()
	group := s.host.GetGroup(multiraft.GroupID(address.Shard))
	return !s.isClosed && group != nil && address.Cluster == s.transport.GetSelf().GetSite() && read(getShard(group)) == nil
}
