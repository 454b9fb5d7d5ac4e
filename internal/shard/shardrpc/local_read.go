package shardrpc

import (
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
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
// if this node has no readable copy of that version in its log.
func (s *Server) ReadLocalBody(address Address, key object.Key, content *object.Content, buffer []byte) (body []byte, found bool) {
	found = s.readLocalShard(address, func(replica *shard.Shard) (err error) {
		_, body, _, err = replica.LocateObject(key, buffer, func(local *object.Record, _ bool) bool {
			return local.Content.Version == content.Version && local.Content.InlineCRC == content.InlineCRC
		})
		return err
	})
	return body, found && int64(len(body)) == content.Size
}

// LocateLocalChunk is Router.LocateChunk on this node's replica, except that it does not
// delay the blob's collection. It reports false if this node does not know the chunk. s may be nil.
func (s *Server) LocateLocalChunk(address Address, request ChunkRequest, buffer []byte) (data []byte, packed *pack.Address, found bool) {
	found = s.HasLocalReplica(address.Shard) && s.readLocalShard(address, func(replica *shard.Shard) (err error) {
		whole := buffer
		if cap(buffer) < object.ChunkSize { // A chunk in the log is verified as a whole.
			borrowed := chunkBuffers.GetOrNew()
			defer chunkBuffers.Put(borrowed)
			defer func() { data = append(buffer[:0], data...) }()
			whole = borrowed[:]
		}
		data, packed, err = request.selectRange(replica.LocateChunk(request.Blob, request.Index, whole))
		return err
	})
	return data, packed, found
}

// readLocalShard reports whether there is a local replica on which read succeeded.
func (s *Server) readLocalShard(address Address, read func(*shard.Shard) error) bool {
	s.localReadMutex.RLock()
	defer s.localReadMutex.RUnlock()
	group := s.host.GetGroup(multiraft.GroupID(address.Shard))
	return !s.isClosed && group != nil && address.Cluster == s.transport.GetSelf().GetSite() && read(getShard(group)) == nil
}

// HasLocalRecord reports whether this node's replica has a record or a tombstone of key.
func (s *Server) HasLocalRecord(address Address, key object.Key) (found bool) {
	s.readLocalShard(address, func(replica *shard.Shard) error {
		record, err := replica.GetRecord(key)
		found = record != nil
		return err
	})
	return found
}
