package packing

import (
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/shard"
)

//go:generate go tool msgp -file messages.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:limit arrays:65536
//msgp:replace admission.Class with:uint8
//msgp:vartuple buildRequest buildReply cellRequest

const (
	// methodBuildFragment goes from a leader to a follower. Its reply is a buildReply, sent when the fragment is durable.
	methodBuildFragment = transport.FirstPackingMethod + iota
	// methodReadCell goes back to the leader during that call. Its reply is the requested range.
	methodReadCell
)

// buildRequest describes a data cell by the bodies that it contains.
type buildRequest struct {
	Class    admission.Class
	Fragment pack.FragmentID
	Offset   int64 // Of the cell in its pack.
	Size     int64
	CRC      uint32             // Of the cell.
	Bodies   []shard.Relocation // Those that overlap the cell, in its order.
}

type buildReply struct {
	Disk uint64
}

// cellRequest asks for a range of a cell that the follower cannot build.
type cellRequest struct {
	Fragment     pack.FragmentID
	Offset, Size int64
}
