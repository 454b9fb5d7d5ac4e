// Package shardrpc delivers requests to the leader of a shard in either
// cluster, and serves the gateway's writes, reads and listings.
//
// A Router repeats a request after a lost connection or a change of leader, so
// every method must be idempotent or carry a request ID.
package shardrpc

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	methodFindLeader transport.Method = 300 + iota
	methodAnnounceLeader
	methodPropose
	methodProposeUpload
	methodProposeEdit
	methodProposeDelete
	methodReadObject
	methodReadChunk
	methodReadCopies
	methodReadUpload
	methodList
	methodConnectToStandby
	methodReservePacks
	methodProposePacked
	methodProposeDependent
	methodRenewBlob
)

// codeNotLeader is the code of a refusal whose message is the name of the
// leader, or empty if the replica knows none.
const codeNotLeader = 300

// Errors that cross the network. All but ErrOutcomeUnknown guarantee that the
// request had no effect.
var (
	ErrUnavailable    = transport.NewError(301, "the shard has no reachable leader")
	ErrOverloaded     = transport.NewError(302, "the shard's leader is overloaded")
	ErrDiskFull       = transport.NewError(303, "a disk of the shard is full")
	ErrOutcomeUnknown = transport.NewError(304, "the shard's leader did not report the outcome")
	ErrSpacePending   = transport.NewError(920, "the disks of the shard are freeing space")
)

// Address identifies a shard's Raft group in one cluster.
type Address struct {
	Cluster topology.Site
	Shard   topology.ShardID
}

func (a Address) String() string { return fmt.Sprintf("shard %d of cluster %s", a.Shard, a.Cluster) }

// headerSize is the length of the shardReference that starts every routed request.
const headerSize = 8

func encodeHeader(reference shardReference) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(reference.ID)), reference.Incarnation)
}

func decodeHeader(payload []byte) (shardReference, []byte, error) {
	if len(payload) < headerSize {
		return shardReference{}, nil, errors.New("request has no shard ID")
	}
	reference := shardReference{ID: topology.ShardID(binary.BigEndian.Uint32(payload)), Incarnation: binary.BigEndian.Uint32(payload[4:])}
	return reference, payload[headerSize:], nil
}
