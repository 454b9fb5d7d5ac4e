package shardrpc

import (
	"github.com/epochstore/epochstore/internal/network/transport"
)

const (
	methodPropose = transport.FirstShardMethod + iota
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

// Refusals that cross the network, beside those of package routing.
var (
	ErrDiskFull = transport.NewError(303, "a disk of the shard is full")
	// ErrUploadLimited reports a lasting overload, so the gateway does not retry.
	ErrUploadLimited = transport.NewError(305, "the shard receives uploads faster than it can log or pack them")
)
