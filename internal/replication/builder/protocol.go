package builder

import (
	"fmt"

	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/packstore"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

//go:generate go tool msgp -file protocol.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:limit arrays:65536
//msgp:replace scheduler.Class with:uint8
//msgp:replace topology.ShardID with:uint32
//msgp:vartuple Reservation job jobID result

// methodBuildPack goes to another replica of the job's shard. It carries a job, and the reply is a result.
const methodBuildPack transport.Method = 440

// methodCancelJob follows a methodBuildPack whose result is no longer needed. It carries a jobID.
const methodCancelJob transport.Method = 432

// errLinkScarce ends a job whose bodies would cross the link sooner without their parity.
var errLinkScarce = transport.NewError(440, "the link to the other cluster is too slow for fragments")

// Reservation is the receiving leader's permission for one attempt to write a pack.
type Reservation struct {
	Number  uint64
	Targets packstore.Targets
}

// job asks for one pack.
type job struct {
	Shard       topology.ShardID
	Reservation Reservation
	Class       scheduler.Class
	Bodies      []shard.BodyLocator
}

type jobID struct {
	Shard  topology.ShardID
	Number uint64 // Of the reservation.
}

func (j *job) getID() jobID { return jobID{j.Shard, j.Reservation.Number} }

// result describes a pack whose fragments are durable in the other cluster.
type result struct {
	Pack *shard.CommitPack // Nil if no body could be read.
	// Extents has one element for each of job.Bodies, which is empty if the builder could not read that body.
	Extents []pack.Extent
}

func decodeJob(payload []byte) (*job, error) {
	decoded := new(job)
	if _, err := decoded.UnmarshalMsg(payload); err != nil {
		return nil, fmt.Errorf("decode a pack job: %w", err)
	}
	if decoded.Class == scheduler.ClassUser || decoded.Class >= scheduler.ClassCount {
		return nil, fmt.Errorf("a pack job has class %d, expected a background class", decoded.Class)
	}
	return decoded, nil
}

func decodeResult(requested *job, reply []byte) (decoded result, err error) {
	if _, err = decoded.UnmarshalMsg(reply); err == nil && len(decoded.Extents) != len(requested.Bodies) {
		err = fmt.Errorf("the result of a pack job has %d extents, expected %d", len(decoded.Extents), len(requested.Bodies))
	}
	return decoded, err
}
