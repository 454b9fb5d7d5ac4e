package linkshare

import (
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/topology"
)

//go:generate go tool msgp -file protocol.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:replace scheduler.Traffic with:uint8
//msgp:replace topology.ShardID with:uint32
//msgp:replace transport.Method with:uint16
//msgp:vartuple forwardHeader

// Both methods go to another node of the same cluster.
const (
	// methodWaitUntilIdle has no payload. Its empty reply says that no body waits for the node's link.
	methodWaitUntilIdle transport.Method = 441 + iota
	// methodForward carries a forwardHeader and a request for the other cluster. The reply is that request's.
	methodForward
)

type forwardHeader struct {
	Shard   topology.ShardID
	Method  transport.Method
	Traffic scheduler.Traffic
}
