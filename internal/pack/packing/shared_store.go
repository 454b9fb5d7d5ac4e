package packing

import (
	"context"
	"slices"
	"sort"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/packstore"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

// minSharedBodySize is the mean size of a pack's bodies from which followers build fragments.
// Each body costs a follower a lookup and a read, which a small one does not repay.
const minSharedBodySize = 16 << 10

// sharedStore writes the packs of one shard's log together with its followers, whose logs have the same bodies.
type sharedStore struct {
	*worker
	bodies []shard.Relocation // Of the pack that is being written, in its order.
}

// Write implements packwriter.Store. It always reaches full strength.
func (s *sharedStore) Write(ctx context.Context, id pack.ID, data []byte, _ pack.Strength) (pack.Layout, error) {
	bodies := s.bodies
	s.bodies = nil
	replicas := packstore.Replicas{
		BodyBytes:     getEndOffset(&bodies[len(bodies)-1]),
		MayUseReserve: s.mayPackIntoReserve(),
		DescribeRange: func(offset, size int64) []byte {
			return codec.Encode(&shard.RelocateBodies{Pack: id.Number, Relocations: selectBodies(bodies, offset, size)})
		},
	}
	if len(data) >= len(bodies)*minSharedBodySize && s.options.GetConfiguration().ClusterVersion >= release.VersionSettledKeys {
		replicas.Nodes = slices.DeleteFunc(slices.Clone(s.Group.GetStatus().Voters), func(node topology.NodeID) bool { return node == s.options.Node })
	}
	return s.options.Packs.WriteShared(ctx, id, data, replicas)
}

func getEndOffset(body *shard.Relocation) int64 { return int64(body.To.Offset) + int64(body.To.Length) }

// selectBodies returns those of bodies that overlap a range of their pack.
func selectBodies(bodies []shard.Relocation, offset, size int64) []shard.Relocation {
	first := sort.Search(len(bodies), func(index int) bool { return getEndOffset(&bodies[index]) > offset })
	end := sort.Search(len(bodies), func(index int) bool { return int64(bodies[index].To.Offset) >= offset+size })
	return bodies[first:end]
}

// buildRange is the packstore.RangeBuilder for the descriptions of sharedStore. The caller verifies the result.
func (s *Service) buildRange(ctx context.Context, id topology.ShardID, description []byte, offset int64, target []byte) bool {
	var described shard.RelocateBodies
	group := s.options.Host.GetGroup(multiraft.GroupID(id))
	if _, err := described.UnmarshalMsg(description); err != nil || group == nil || group.GetID().IsControl() {
		return false
	}
	buffer := s.buffers.Get(object.ChunkSize)
	defer s.buffers.Put(buffer)
	for index := range described.Relocations {
		body := &described.Relocations[index]
		start, end := max(offset, int64(body.To.Offset)), min(offset+int64(len(target)), getEndOffset(body))
		content := group.GetStateMachine().(*shard.Shard).ReadRelocatedBody(body, buffer)
		if start >= end || len(content) != int(body.To.Length) {
			return false
		}
		err := s.options.Scheduler.RunSlice(ctx, func() error {
			part, skipped := target[start-offset:end-offset], start-int64(body.To.Offset)
			copy(part, content[skipped:])
			body.To.Key.Decrypt(part, skipped) // In counter mode, this also encrypts.
			return nil
		})
		if err != nil {
			return false
		}
	}
	return true
}
