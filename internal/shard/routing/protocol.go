package routing

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/topology"
)

//go:generate go tool msgp -file protocol.go -o codec_gen.go -io=false -tests=false
//msgp:replace topology.ShardID with:uint32
//msgp:replace topology.NodeID with:uint32
//msgp:vartuple Reference Redirect
//msgp:ignore Address

const (
	methodFindLeader = transport.FirstRoutingMethod + iota
	methodAnnounceLeader
)

// codeNotLeader is the code of a refusal whose message is the name of the
// leader, or empty if the replica knows none.
const codeNotLeader = 300

// NewNotLeaderError returns the refusal that redirects a Router to leader, which may be zero.
func NewNotLeaderError(leader topology.NodeID) error {
	return &transport.Error{Code: codeNotLeader, Message: leader.String()}
}

// Errors that cross the network. All but ErrOutcomeUnknown guarantee that the request had no effect.
var (
	ErrUnavailable    = transport.NewError(301, "the shard has no reachable leader")
	ErrOverloaded     = transport.NewError(302, "the shard's leader is overloaded")
	ErrOutcomeUnknown = transport.NewError(304, "the shard's leader did not report the outcome")
)

// Address identifies a shard's Raft group in one cluster.
type Address struct {
	Cluster topology.Site
	Shard   topology.ShardID
}

func (a Address) String() string { return fmt.Sprintf("shard %d of cluster %s", a.Shard, a.Cluster) }

// Reference names the shard of a request.
type Reference struct {
	ID topology.ShardID
	// Incarnation is that of the latest restore that the sender knows, or zero. It keeps
	// the request from a leader that a partition has hidden the restore from.
	Incarnation uint32
}

// Redirect says that a node does not serve Shard. Leader is zero if it knows no other.
type Redirect struct {
	Shard  topology.ShardID
	Leader topology.NodeID
}

// headerSize is the length of the Reference that starts every routed request.
const headerSize = 8

// EncodeHeader returns the start of a request to reference.
func EncodeHeader(reference Reference) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(reference.ID)), reference.Incarnation)
}

// DecodeHeader splits a routed request into its Reference and the caller's bytes.
func DecodeHeader(payload []byte) (Reference, []byte, error) {
	if len(payload) < headerSize {
		return Reference{}, nil, errors.New("request has no shard ID")
	}
	reference := Reference{ID: topology.ShardID(binary.BigEndian.Uint32(payload)), Incarnation: binary.BigEndian.Uint32(payload[4:])}
	return reference, payload[headerSize:], nil
}
