package packstore

import (
	"context"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/disk"
	"github.com/epochstore/epochstore/internal/topology"
)

// A node that already stores the bodies of a pack builds the pieces of its data fragment from them, so that
// they do not cross the network. The stream is an ordinary one: any range that the node cannot build follows as bytes.

const (
	// maxBuiltSize is the range of one methodBuildPieces. A body that the replica lacks costs the transfer of such a range.
	maxBuiltSize = 16 * disk.PieceSize
	// minReplicaSpaceShare is the least free space, relative to the mean, at which a node gets a fragment for being a replica.
	minReplicaSpaceShare = 0.5
)

// Replicas are the other nodes that store the bodies of a pack.
type Replicas struct {
	Nodes []topology.NodeID
	// BodyBytes is the length of the pack's prefix that consists of those bodies.
	BodyBytes int64
	// MayUseReserve lets the pack use the SpaceReport.PackingBytes of full nodes.
	MayUseReserve bool
	// DescribeRange returns the description from which a RangeBuilder builds size bytes at offset of the pack. It is called concurrently.
	DescribeRange func(offset, size int64) []byte
}

// RangeBuilder fills target with the bytes from offset on of a pack of shard, and reports whether it could.
type RangeBuilder func(ctx context.Context, shard topology.ShardID, description []byte, offset int64, target []byte) bool

// WriteShared is Write at full strength, with a fragment on each of replicas and on this node if the placement permits it.
func (s *Store) WriteShared(ctx context.Context, id pack.ID, data []byte, replicas Replicas) (pack.Layout, error) {
	return s.writePack(ctx, id, data, writeOptions{reservation: id.Number, replicas: &replicas, usesPackingBudgets: replicas.MayUseReserve})
}

// preferReplicas gives the first fragments of placed, which hold data, to replicas, and the next to self.
func (v *View) preferReplicas(placed *placement, replicas *Replicas, self topology.NodeID) {
	if replicas == nil {
		return
	}
	nodes, meanBytes := append(slices.Clip(replicas.Nodes), self), 0.0
	for _, spare := range placed.spares {
		meanBytes += float64(v.findNode(spare.node).availableBytes) / float64(len(placed.spares))
	}
	getRank := func(spare candidate) int {
		if index := slices.Index(nodes, spare.node); index >= 0 && float64(v.findNode(spare.node).availableBytes) >= minReplicaSpaceShare*meanBytes {
			return index
		}
		return len(nodes)
	}
	slices.SortStableFunc(placed.spares, func(x, y candidate) int { return getRank(x) - getRank(y) })
}

// getMedianRank returns how many of fragmentCount fragments are durable once the median of those that
// cross the network is. The others finish earlier, and would make all of these look late.
func (d *distribution) getMedianRank(fragmentCount int) int {
	if d.replicas == nil {
		return (fragmentCount + 1) / 2
	}
	localCount := len(d.replicas.Nodes) + 1
	return min((fragmentCount+localCount+1)/2, fragmentCount-1)
}

// sharedCell is a cell whose node is one of replicas.
type sharedCell struct {
	store      *Store
	replicas   *Replicas
	node       topology.NodeID
	data       []byte
	packOffset int64 // Of data.

	requestedEnd int  // In data, of the last range that the node was asked to build.
	isBuilt      bool // Whether it has built that range.
}

// newSharedCell returns nil unless node can build the fragment at index.
func (d *distribution) newSharedCell(node topology.NodeID, index int) *sharedCell {
	dataIndex := index
	if d.layout.DataCount == 1 { // Every parity cell equals the data.
		dataIndex = 0
	}
	if d.replicas == nil || dataIndex >= int(d.layout.DataCount) || !slices.Contains(d.replicas.Nodes, node) {
		return nil
	}
	return &sharedCell{store: d.store, replicas: d.replicas, node: node, data: d.cells[index], packOffset: int64(dataIndex) * d.layout.CellSize}
}

// buildPiece reports whether the node has added the piece at offset to the stream of write itself. Offsets ascend. c may be nil.
func (c *sharedCell) buildPiece(ctx context.Context, write *writeRequest, offset int) (isBuilt bool, err error) {
	if c == nil {
		return false, nil
	}
	if offset < c.requestedEnd {
		return c.isBuilt, nil
	}
	packOffset, size := c.packOffset+int64(offset), min(maxBuiltSize, len(c.data)-offset)
	if bodyBytes := c.replicas.BodyBytes - packOffset; bodyBytes < int64(size) {
		size = int(bodyBytes) / disk.PieceSize * disk.PieceSize
	}
	if size <= 0 {
		return false, nil
	}
	request := buildRequest{
		Piece: pieceHeader{Stream: write.Stream, Offset: int64(offset)}, Class: write.Class, Shard: write.Fragment.Pack.Shard,
		PackOffset: packOffset, Size: size, CRC: object.ComputeCRC(c.data[offset:][:size]),
	}
	ctx, cancel := context.WithTimeout(ctx, streamTimeout)
	defer cancel()
	// The lane is that of the earlier pieces, which must arrive first.
	reply, err := c.store.options.Transport.Call(ctx, c.node, selectLane(write.Class, len(c.data)), methodBuildPieces, codec.Encode(&request), c.replicas.DescribeRange(packOffset, int64(size)))
	if c.requestedEnd, c.isBuilt = offset+size, len(reply) > 0; c.isBuilt {
		c.store.counters.sharedBytes.Add(uint64(size))
	}
	return c.isBuilt, err
}

// HandleSharedWrites lets other nodes name this one in Replicas.
func (s *Store) HandleSharedWrites(build RangeBuilder) {
	s.options.Transport.Handle(methodBuildPieces, func(call *transport.Request) {
		s.serveRequest(call, func() error { return s.buildPieces(call, build) })
	})
}

func (s *Store) buildPieces(call *transport.Request, build RangeBuilder) error {
	var request buildRequest
	description, err := request.UnmarshalMsg(call.Payload)
	if err != nil {
		return err
	}
	if request.Size <= 0 || request.Size > maxBuiltSize {
		return fmt.Errorf("the range has %d bytes, expected 1 to %d", request.Size, maxBuiltSize)
	}
	data := make([]byte, request.Size)
	if !build(s.newContext(request.Class), request.Shard, description, request.PackOffset, data) || object.ComputeCRC(data) != request.CRC {
		call.Reply()
		return nil
	}
	header := request.Piece
	for piece := range slices.Chunk(data, disk.PieceSize) {
		if err := s.incoming.addPiece(header, receivedPiece{data: piece}); err != nil {
			s.incoming.endStream(header.Stream, err) // The reply to methodWrite gives the reason.
			break
		}
		header.Offset += int64(len(piece))
	}
	call.Reply([]byte{1})
	return nil
}
