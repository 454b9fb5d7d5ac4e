package packing

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/codec"
	"github.com/epochstore/epochstore/internal/network/transport"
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
	bodies []shard.Relocation // Of the pack that is being written.
}

// Write implements packwriter.Store. It always reaches full redundancy.
func (s *sharedStore) Write(ctx context.Context, id pack.ID, data []byte, _ pack.Redundancy) (pack.Layout, error) {
	defer func() { s.bodies = nil }()
	replicas := packstore.Replicas{BuildFragment: s.requestFragment}
	if len(data) >= len(s.bodies)*minSharedBodySize && s.options.GetConfiguration().ClusterVersion >= release.VersionKeyUnits {
		isSelf := func(node topology.NodeID) bool { return node == s.options.Transport.GetSelf() }
		replicas.Nodes = slices.DeleteFunc(slices.Clone(s.Group.GetStatus().Voters), isSelf)
	}
	return s.options.Packs.WriteShared(ctx, id, data, replicas)
}

func (s *sharedStore) requestFragment(ctx context.Context, node topology.NodeID, id pack.FragmentID, offset int64, cell []byte) (topology.DiskID, error) {
	defer s.cells.addCell(cellKey{node, id}, cell)()
	request := describeCell(s.bodies, offset, cell)
	request.Class, request.Fragment = admission.GetClass(ctx), id
	encoded, err := s.options.Transport.Call(ctx, node, transport.LaneBackground, methodBuildFragment, codec.Encode(request))
	if err != nil {
		return 0, err
	}
	var reply buildReply
	_, err = reply.UnmarshalMsg(encoded)
	return topology.DiskID(reply.Disk), err
}

// describeCell returns the request for the cell at offset of a pack with the given bodies.
func describeCell(bodies []shard.Relocation, offset int64, cell []byte) *buildRequest {
	request := &buildRequest{Offset: offset, Size: int64(len(cell)), CRC: object.ComputeCRC(cell)}
	for _, body := range bodies {
		if start := int64(body.To.Offset); start < offset+request.Size && start+int64(body.To.Length) > offset {
			request.Bodies = append(request.Bodies, body)
		}
	}
	return request
}

// cellTable holds the cells that followers are building for this node.
type cellTable struct {
	mutex sync.RWMutex
	cells map[cellKey][]byte
}

type cellKey struct {
	builder  topology.NodeID
	fragment pack.FragmentID
}

// addCell serves cell until remove returns.
func (t *cellTable) addCell(key cellKey, cell []byte) (remove func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.cells[key] = cell
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.cells, key)
	}
}

func (t *cellTable) handleReadCell(call *transport.Request) {
	var request cellRequest
	if _, err := request.UnmarshalMsg(call.Payload); err != nil {
		call.ReplyError(err)
		return
	}
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	cell := t.cells[cellKey{call.From, request.Fragment}]
	if request.Offset < 0 || request.Size <= 0 || request.Size > int64(len(cell))-request.Offset {
		call.ReplyError(fmt.Errorf("%d bytes at offset %d are outside the cell of %d bytes", request.Size, request.Offset, len(cell)))
		return
	}
	call.Reply(cell[request.Offset:][:request.Size])
}
