package node

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// ShutdownTimeout is how long a process lets requests in progress finish after SIGTERM. It admits
	// the largest upload, 5 GiB, at 6 MB/s. A stalled client times out much earlier.
	ShutdownTimeout = 15 * time.Minute
	// loadBalancerDelay is the time between failing the health check and closing idle connections. It
	// lets a load balancer stop sending requests, which closing would cut off with an unknown outcome.
	loadBalancerDelay = time.Second
	// haproxyDelay replaces loadBalancerDelay on a node that has served HAProxy, whose round trip may be 500 ms. Each of
	// two health checks takes 250 ms and 3 round trips, and their result and the last request take 3 more round trips.
	haproxyDelay = 5 * time.Second
	// handoffTimeout bounds the wait for other voters, which may all be down or shutting down too.
	handoffTimeout = 3 * time.Second
	// peerRequestsTimeout bounds the wait for the requests of other nodes that are shutting down. The wait delays a failover.
	peerRequestsTimeout = 10 * time.Second
	// peerPollInterval is the interval between calls of methodIsFinishingRequests, and peerPollTimeout bounds each.
	peerPollInterval = 100 * time.Millisecond
	peerPollTimeout  = time.Second
)

// methodIsFinishingRequests has a reply of one byte while Node.isFinishingRequests is true, and an empty one otherwise.
const methodIsFinishingRequests transport.Method = 800

// Shutdown calls FinishRequests and then HandOffAndClose.
func (n *Node) Shutdown(ctx context.Context) error {
	n.FinishRequests(ctx)
	return n.HandOffAndClose(ctx)
}

// FinishRequests fails the health check and finishes the requests in progress. It then calls waitForPeerRequests.
// When ctx ends, it aborts the remaining requests.
func (n *Node) FinishRequests(ctx context.Context) {
	n.options.Logger.Info("node shutting down")
	n.isStopping.Store(true)
	n.host.AnnounceShutdown()
	if n.s3 == nil {
		return
	}
	n.isFinishingRequests.Store(true)
	n.s3.AnnounceShutdown()
	_ = wait.Sleep(ctx, loadBalancerDelay)
	if n.s3.HasServedLoadBalancer() {
		_ = wait.Sleep(ctx, haproxyDelay-loadBalancerDelay)
	}
	if err := n.s3.Shutdown(ctx); err != nil {
		n.options.Logger.Warn("requests in progress were aborted", "error", err)
	}
	n.isFinishingRequests.Store(false)
	n.waitForPeerRequests(ctx)
}

// waitForPeerRequests keeps the node's replicas and fragments available while other nodes of its cluster are finishing their requests.
// It does not wait for a node that is down, or whose release lacks methodIsFinishingRequests.
func (n *Node) waitForPeerRequests(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, peerRequestsTimeout)
	defer cancel()
	isFinishingRequests := func(peer topology.NodeID) bool {
		ctx, cancel := context.WithTimeout(ctx, peerPollTimeout)
		defer cancel()
		reply, err := n.transport.Call(ctx, peer, transport.LaneControl, methodIsFinishingRequests)
		return err == nil && len(reply) > 0
	}
	for { // Each round asks every peer, because one may have got its signal since the last.
		var polls sync.WaitGroup
		var isAnyFinishing atomic.Bool
		for _, peer := range n.control.GetConfiguration().ListNodeIDs(n.options.ID.GetSite()) {
			polls.Go(func() {
				if isFinishingRequests(peer) {
					isAnyFinishing.Store(true)
				}
			})
		}
		if polls.Wait(); !isAnyFinishing.Load() || wait.Sleep(ctx, peerPollInterval) != nil {
			return
		}
	}
}

func (n *Node) handleIsFinishingRequests(request *transport.Request) {
	if n.isFinishingRequests.Load() {
		request.Reply([]byte{1})
	} else {
		request.Reply()
	}
}

// HandOffAndClose hands off the node's leaderships and closes it, even if ctx has ended.
// It blocks while a write waits for a full or blocked disk.
func (n *Node) HandOffAndClose(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), handoffTimeout)
	defer cancel()
	if err := n.host.HandOffLeadership(ctx); err != nil {
		n.options.Logger.Warn("no peer took over a leadership", "error", err)
	}
	return n.Close()
}

// Close stops the node at once and waits for its goroutines. Later calls do nothing.
func (n *Node) Close() (err error) {
	n.isStopping.Store(true)
	n.closeOnce.Do(func() {
		for _, closeComponent := range slices.Backward(n.closers) {
			err = errors.Join(err, closeComponent())
		}
	})
	return err
}

// closeLater makes Close call closeComponent before it closes the components that were opened earlier.
func (n *Node) closeLater(closeComponent func() error) { n.closers = append(n.closers, closeComponent) }

// stopLater is closeLater for a function that cannot fail.
func (n *Node) stopLater(stopComponent func()) {
	n.closeLater(func() error {
		stopComponent()
		return nil
	})
}
