package replication

import (
	"fmt"

	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

//go:generate go tool msgp -file protocol.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:replace scheduler.Class with:uint8
//msgp:replace object.Epoch with:uint32
//msgp:replace topology.ShardID with:uint32
//msgp:vartuple header pullRequest probeReply chunkQuery chunkRun tokenRequest

// Every request is a header followed by the method's payload.
const (
	// methodOffer carries an encoded shard.Merge. The reply is one shard.Outcome
	// per offer. Without offers it is a heartbeat.
	methodOffer transport.Method = 400 + iota
	// methodFindChunks carries a chunkQuery. The reply has one byte per chunk,
	// which is 1 if the receiver stores it.
	methodFindChunks
	// methodStageChunk carries an encoded shard.StageChunk. The reply is empty.
	methodStageChunk
	// methodGetFilter carries a pullRequest without a key. The reply is a Bloom filter of the receiver's backlog.
	methodGetFilter
	// methodPull carries a pullRequest. The reply is an encoded shard.Merge with one unit.
	methodPull
	// methodProbe goes to a node, not to a shard, and has no header. It carries a pullRequest without a key. The reply is a probeReply.
	methodProbe
	// methodMergePurges carries an encoded shard.MergePurgeHistory. The reply is empty.
	methodMergePurges
	// methodAdoptUpload carries an encoded shard.AdoptUpload. The reply is empty.
	methodAdoptUpload
)

// The methods of the packed route need release.VersionSettledKeys.
const (
	// methodReservePack has no payload. The reply is a builder.Reservation.
	methodReservePack transport.Method = 430 + iota
	// methodPackCommand carries an encoded shard.CommitUncheckedPack, shard.StagePackedChunks or shard.ReleasePacks. The reply is empty.
	methodPackCommand
)

// methodRequestToken goes to tokenShard of the sender's own cluster, and has no header. It carries a
// tokenRequest, and needs release.VersionRecoveryRules. The reply is one tokenState.
const methodRequestToken transport.Method = 950

// tokenRequest asks for the transfer token, renews it or releases it.
type tokenRequest struct {
	ID         uint64 // Random, and the same in all requests of one transfer.
	HasRefusal bool   // The other cluster has refused a chunk since the shard's previous request.
	IsRelease  bool
}

// header identifies the two ends of a request.
type header struct {
	SenderIncarnation   uint32
	ReceiverIncarnation uint32
	// Shipped is the sender's shipped version, or zero if the request does not report it.
	Shipped object.Version
	Class   scheduler.Class // In which the receiver serves the request.
	// UsesPacks asks the receiver to collect the request's bodies in a pack. See shouldPeerPack.
	UsesPacks bool
	// ReadEpoch is an epoch that the sender had logged before it read the offered records, or zero.
	ReadEpoch object.Epoch
	// Generation is that of the control group whose configuration the sender has adopted.
	Generation uint32
	// HasPlaceholder says that zeros stand for the request's only body, which the sender cannot read. The receiver
	// logs them under the checksum of the real bytes, so it has a lost body, which it repairs if a copy returns.
	HasPlaceholder bool
}

// pullRequest asks for the receiver's changes of the epochs below Epoch.
type pullRequest struct {
	Epoch          object.Epoch
	Key            object.Key
	ContentVersion object.Version // The sender's. Only a later body is returned.
	LargeBody      largeBodyRoute // It needs release.VersionSettledKeys.
	// Slowdown is the sender's scheduler.Scheduler.GetReportedSlowdown, in a probe. An older node neither sends nor reads it.
	Slowdown float64
}

// largeBodyRoute says what a pull does about an inline body that would not travel with its offer.
type largeBodyRoute uint8

const (
	largeBodyAttached largeBodyRoute = iota
	largeBodyPromoted                // It moves to the front of the content pipeline.
	largeBodyOmitted                 // Another pull has asked for it.
)

// probeReply lists the shards for which a node accepts pulls.
type probeReply struct {
	LedShards []topology.ShardID
	Slowdown  float64 // The result of scheduler.Scheduler.GetPrimarySlowdown.
}

// chunkQuery asks which chunks of some blobs the receiver already stores.
type chunkQuery struct {
	Blobs []chunkRun
}

// chunkRun names the chunks of a blob with indexes below Count.
type chunkRun struct {
	Blob  [16]byte
	Count uint32
}

// decodeCommand decodes a payload that must hold a command of type T.
func decodeCommand[T shard.Command](payload []byte) (T, []byte, error) {
	command, bodies, err := shard.DecodeCommand(payload)
	typed, ok := command.(T)
	if err == nil && !ok {
		err = fmt.Errorf("request holds a %T, expected a %T", command, typed)
	}
	return typed, bodies, err
}

// splitBodies returns the body of each offer that has one, after verifying it unless hasPlaceholder is set.
func splitBodies(offers []shard.Offer, data []byte, hasPlaceholder bool) ([][]byte, error) {
	bodies := make([][]byte, len(offers))
	for index := range offers {
		if !offers[index].HasBody {
			continue
		}
		content := &offers[index].Record.Content
		if content.Size < 0 || content.Size > int64(len(data)) || (!hasPlaceholder && object.ComputeCRC(data[:content.Size]) != content.InlineCRC) {
			return nil, fmt.Errorf("body of offer %d (%d bytes) does not match its checksum", index, content.Size)
		}
		bodies[index], data = data[:content.Size], data[content.Size:]
	}
	return bodies, nil
}

// decodeOutcomes decodes the reply to methodOffer.
func decodeOutcomes(reply []byte) []shard.Outcome {
	outcomes := make([]shard.Outcome, len(reply))
	for index, outcome := range reply {
		outcomes[index] = shard.Outcome(outcome)
	}
	return outcomes
}
