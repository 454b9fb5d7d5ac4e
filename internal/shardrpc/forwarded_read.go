package shardrpc

import (
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

// After a switchover, the old primary's nodes forward reads to the new primary,
// and later read their own shards again. So that their answers do not regress at
// that point, a forwarded read is answered only once what it saw has been shipped.
const (
	shippingPollInterval = 20 * time.Millisecond
	shippingTimeout      = 5 * time.Second
)

// shardVersion is the highest version that a read saw in one shard.
type shardVersion struct {
	shard   *shard.Shard
	version object.Version
}

// isForwarded reports whether a read comes from a node of the other cluster.
func (s *Server) isForwarded(from topology.NodeID) bool {
	return from.GetSite() == s.transport.GetSelf().GetSite().GetPeer()
}

// replyOnceShipped calls reply on a worker when every version in observed has been
// shipped. It does not block, and fails with ErrOverloaded after shippingTimeout.
func (s *Server) replyOnceShipped(request Request, observed []shardVersion, reply func() error) error {
	deadline := time.Now().Add(shippingTimeout)
	var poll func(Request) error
	poll = func(request Request) error {
		for ; len(observed) > 0; observed = observed[1:] {
			status, err := observed[0].shard.GetStatus()
			if err != nil {
				return err
			}
			if observed[0].version.After(status.Shipped) {
				break
			}
		}
		if len(observed) == 0 {
			return reply()
		}
		if time.Now().After(deadline) {
			return ErrOverloaded
		}
		time.AfterFunc(shippingPollInterval, func() {
			if !s.readWorkers.submit(readTask{request: request, handler: poll}) {
				request.ReplyError(ErrOverloaded)
			}
		})
		return nil
	}
	return poll(request)
}
