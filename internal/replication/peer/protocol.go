package peer

import (
	"fmt"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack/packstore"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

//go:generate go tool msgp -file protocol.go -o codec_gen.go -io=false -tests=false
//msgp:replace admission.Class with:uint8
//msgp:replace object.Epoch with:uint32
//msgp:replace topology.ShardID with:uint32
//msgp:vartuple Reservation Header PullRequest ProbeReply ChunkQuery ChunkRun

// Every request is a header followed by the method's payload.
const (
	// MethodOffer carries an encoded shard.Merge. The reply is one shard.Outcome
	// per offer. Without offers it is a heartbeat.
	MethodOffer = transport.FirstReplicationMethod + iota
	// MethodFindChunks carries a ChunkQuery. The reply has one byte per chunk,
	// which is 1 if the receiver stores it.
	MethodFindChunks
	// MethodStageChunk carries an encoded shard.StageChunk. The reply is empty.
	MethodStageChunk
	// MethodGetFilter carries a PullRequest without a key. The reply is a Bloom filter of the receiver's backlog.
	MethodGetFilter
	// MethodPull carries a PullRequest. The reply is an encoded shard.Merge with one unit.
	MethodPull
	// MethodProbe goes to a node, not to a shard, and has no header. It carries a PullRequest without a key. The reply is a ProbeReply.
	MethodProbe
	// MethodReservePack has no payload. The reply is a Reservation.
	MethodReservePack
	// MethodPackCommand carries an encoded command that commits a reserved pack, stages its chunks or releases it. The reply is empty.
	MethodPackCommand
	// MethodBuildPack and MethodRelayPack go to a node and have no header. Package builder describes them.
	MethodBuildPack
	MethodRelayPack
	// MethodGetPackLoad goes to a node too. The reply has one byte per priority, with the number of its pack jobs.
	MethodGetPackLoad
	// MethodCancelPack is a message that follows MethodBuildPack. It carries the pack.ID of the job.
	MethodCancelPack
)

// PackSize is the size at which a pack of shipped bodies is full.
const PackSize = 8 << 20

// Header identifies the two ends of a request.
type Header struct {
	SenderIncarnation   uint32
	ReceiverIncarnation uint32
	// Shipped is the sender's shipped version, or zero if the request does not report it.
	Shipped object.Version
	Class   admission.Class // In which the receiver serves the request.
	// UsesPacks makes a receiver before release.VersionKeyUnits collect the request's bodies in packs. Later ones ignore it.
	UsesPacks bool
	// ReadEpoch is an epoch that the sender had logged before it read the offered records, or zero.
	ReadEpoch object.Epoch
}

// Reservation permits one attempt to write a pack of the receiving shard.
type Reservation struct {
	Number  uint64 // It includes the incarnation of that shard.
	Targets packstore.Targets
}

// PullRequest asks for the receiver's changes of the epochs below Epoch.
type PullRequest struct {
	Epoch          object.Epoch
	Key            object.Key
	ContentVersion object.Version // The sender's. Only a later body is returned.
	LargeBody      LargeBodyRoute
}

// LargeBodyRoute says what a pull does about a body that would not travel with its offer.
type LargeBodyRoute uint8

// The routes. All but the first need release.VersionKeyUnits.
const (
	LargeBodyAttached LargeBodyRoute = iota // Unless it has several chunks, and is promoted.
	LargeBodyPromoted                       // It moves to the front of the content pipeline.
	LargeBodyOmitted                        // Another pull has asked for it.
)

// ProbeReply lists the shards for which a node can serve the pulls of the probe's epoch.
type ProbeReply struct {
	LedShards []topology.ShardID
}

// ChunkQuery asks which chunks of some blobs the receiver already stores.
type ChunkQuery struct {
	Blobs []ChunkRun
}

// ChunkRun names the chunks of a blob with indexes below Count.
type ChunkRun struct {
	Blob  [16]byte
	Count uint32
}

// DecodeCommand decodes a payload that must hold a command of type T.
func DecodeCommand[T shard.Command](payload []byte) (_ T, bodies []byte, err error) {
	var command shard.Command
	if !isCompressed(payload) {
		command, bodies, err = shard.DecodeCommand(payload)
	} else if payload, bodies, err = decompressCommand(payload); err == nil {
		command, _, err = shard.DecodeCommand(payload)
	}
	typed, ok := command.(T)
	if err == nil && !ok {
		err = fmt.Errorf("request holds a %T, expected a %T", command, typed)
	}
	return typed, bodies, err
}

// DecodeOutcomes decodes the reply to MethodOffer.
func DecodeOutcomes(reply []byte) []shard.Outcome {
	outcomes := make([]shard.Outcome, len(reply))
	for index, outcome := range reply {
		outcomes[index] = shard.Outcome(outcome)
	}
	return outcomes
}
