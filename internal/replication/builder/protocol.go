package builder

import (
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/replication/peer"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/packtable"
	"github.com/epochstore/epochstore/internal/topology"
)

//go:generate go tool msgp -file protocol.go -o codec_gen.go -io=false -tests=false
//msgp:limit arrays:65536
//msgp:replace admission.Class with:uint8
//msgp:replace shard.Priority with:uint8
//msgp:replace topology.ShardID with:uint32
//msgp:vartuple Job Result

// Job is the payload of peer.MethodBuildPack. That of peer.MethodRelayPack is the bodies, then
// the Job, then the length of its encoding as a big-endian uint32. Both return a Result.
type Job struct {
	Shard       topology.ShardID
	Reservation peer.Reservation
	Class       admission.Class
	// Priority orders the jobs that wait for a node's memory and for its share of the link.
	Priority     shard.Priority
	BacklogBytes int64 `msg:"-"` // Of the shard.
	MustRelay    bool
	Bodies       []shard.BodyReference
	Sizes        []uint32 // Of each body. In a relayed job, it is zero for one that is absent.
	// IsBulk makes the job yield to others for bulkDelay.
	IsBulk bool
}

// Result describes a pack whose fragments are durable in the receiving cluster.
type Result struct {
	Pack *shard.CommitPack // Nil if every body is absent.
	// Extents has one element for each of Job.Bodies, which is empty if that body has been replaced or is unreadable.
	Extents   []pack.Extent
	IsRelayed bool
}

func (j *Job) countBytes() (byteCount int) {
	for _, size := range j.Sizes {
		byteCount += int(size)
	}
	return byteCount
}

func (j *Job) getPackID() pack.ID { return packtable.MakeID(j.Shard, j.Reservation.Number) }

// isSteady reports whether the job carries the recent uploads of a primary.
func (j *Job) isSteady() bool { return j.Class == admission.ClassIngest && j.MustRelay }
