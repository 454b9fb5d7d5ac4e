package packstore

import (
	"time"

	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/disk"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/topology"
)

//go:generate go tool msgp -file messages.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:limit arrays:65536
//msgp:replace topology.DiskID with:uint64
//msgp:replace topology.NodeID with:uint32
//msgp:replace topology.ShardID with:uint32
//msgp:replace scheduler.Class with:uint8
//msgp:vartuple writeRequest repairRequest candidate pieceHeader grantRequest buildRequest streamProgress readRequest deleteRequest nodeReport diskReport SpaceReport Targets target

const (
	// methodWrite opens a stream. Its reply is a diskReport, sent when the fragment is durable.
	methodWrite transport.Method = 600 + iota
	// methodAppend carries a pieceHeader and a piece. It is answered on receipt.
	methodAppend
	methodAbort // Carries a pieceHeader.
	methodRead  // Its reply is the range, and then serviceTimeSize bytes.
	methodDelete
	methodReport   // Its reply is a nodeReport.
	methodRepair   // Its reply is a pack.Layout.
	methodProgress // Carries a pieceHeader. Its reply is a streamProgress.
)

// methodBuildPieces carries a buildRequest and the description of its range. Its reply is empty unless the node has added those pieces to the stream.
const methodBuildPieces transport.Method = 720

// These come from the other cluster, from release.VersionSettledKeys. Each carries a grantRequest.
const (
	methodRequestGrant transport.Method = 630 + iota // It is answered when the fragment may be sent.
	methodReturnGrant                                // Ends a request, or a grant that no stream will use.
)

// serviceTimeSize is the size of the little-endian nanoseconds that a read has spent at its disk.
const serviceTimeSize = 8

type writeRequest struct {
	Stream   uint64 // Random.
	Class    scheduler.Class
	Fragment pack.FragmentID
	Size     int64
	Disk     topology.DiskID // Zero lets the node choose.

	MayUseReserve  bool
	DamagedOffsets []int64 // See disk.Disk.Write.
	KeepsHeadroom  bool    // See disk.Allocation.
}

// repairRequest holds the arguments of Store.Repair.
type repairRequest struct {
	Class       scheduler.Class
	Layout      pack.Layout
	Reservation uint64
	Indexes     []int // See Plan.
	Spares      []candidate
	Holders     [][]candidate // See placement.

	KeepsHeadroom bool // See Plan.
}

// candidate is a node that may receive a fragment.
type candidate struct {
	node    topology.NodeID
	domain  string
	disk    topology.DiskID // Zero lets the node choose.
	sortKey float64

	mayUseReserve bool
	keepsHeadroom bool
}

// Targets lists the nodes on which the other cluster may write a pack.
type Targets struct {
	nodes []target
}

// target is the nodeView of a node that is up and has room.
type target struct {
	node           topology.NodeID
	domain         string
	availableBytes uint64
	isSlow         bool
}

type pieceHeader struct {
	Stream uint64
	Offset int64
}

type grantRequest struct {
	Pack     pack.ID
	Encoding uint32
	Class    scheduler.Class
	Size     int64 // Of a fragment.
}

type buildRequest struct {
	Piece      pieceHeader // Of the range's first piece.
	Class      scheduler.Class
	Shard      topology.ShardID
	PackOffset int64
	Size       int
	CRC        uint32
}

type streamProgress struct {
	BufferedBytes    int           // Received, and not yet taken by the disk.
	RemainingTimeout time.Duration // Until the disk has taken no piece for streamTimeout.
}

type readRequest struct {
	Class    scheduler.Class
	Disk     topology.DiskID
	Fragment pack.FragmentID
	Offset   int64
	Size     int
}

type deleteRequest struct {
	Disk     topology.DiskID
	Fragment pack.FragmentID
}

// nodeReport lists the disks of a node that are neither missing nor failed.
type nodeReport struct {
	Disks []diskReport
	Space SpaceReport
}

// SpaceReport describes a node's log and the shards that it leads.
type SpaceReport struct {
	// GarbageBytes is what urgent work can free on the pack disks, without parity.
	GarbageBytes             uint64
	HeldBytes, HeldCopyCount uint64
	// LogDisk is the pack disk on the file system of the log, or zero. PackingBytes is its room for packs of logs, even if it is full.
	LogDisk         topology.DiskID
	PackingBytes    uint64
	LogDeficitBytes uint64 // The part of the log's reserve that is in use.
	IsLogThrottling bool   // Set only with LogDisk.
	CanPack         bool   // Packing would free space on the disk of the log.

	LogGarbageBytes uint64 // Set only with LogDisk.
	StagedBytes     uint64 // The chunks of incomplete uploads and transfers, without parity.
	// HasRefusedCopy says that some of StagedBytes belong to content that cannot fit, and are about to be dropped.
	HasRefusedCopy bool
}

type diskReport struct {
	ID             topology.DiskID
	Directory      string
	IsRetiring     bool
	TotalBytes     uint64
	AvailableBytes uint64

	InventoryGeneration, DeficitBytes uint64 // See disk.Status.
}

// selectLane returns the lane for a transfer of size bytes.
func selectLane(class scheduler.Class, size int) transport.Lane {
	switch {
	case class != scheduler.ClassUser:
		return transport.LaneBackground
	case size > disk.PieceSize:
		return transport.LaneBulk
	}
	return transport.LaneRequest
}
