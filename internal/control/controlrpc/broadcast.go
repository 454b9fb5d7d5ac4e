package controlrpc

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/topology"
)

// broadcaster offers the leader's Configuration to the nodes. Each node has at
// most one offer in flight, which concurrent submissions share.
type broadcaster struct {
	mutex      sync.Mutex
	recipients map[topology.NodeID]*recipient
}

type recipient struct {
	lock     *semaphore.Weighted // Guards revision.
	revision uint64              // The highest that the node has confirmed.
}

func (b *broadcaster) getRecipient(node topology.NodeID) *recipient {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.recipients == nil {
		b.recipients = map[topology.NodeID]*recipient{}
	}
	if b.recipients[node] == nil {
		b.recipients[node] = &recipient{lock: semaphore.NewWeighted(1)}
	}
	return b.recipients[node]
}

// broadcastConfiguration returns when every node of both clusters has adopted the current
// Configuration of remote, or after exchangeTimeout.
func (b *broadcaster) broadcastConfiguration(ctx context.Context, remote *Remote) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	b.offerConfiguration(ctx, remote, remote.GetConfiguration())
}

// enforceConfiguration returns when every node of both clusters has adopted the current Configuration of remote, or after
// LeaseExpiry. Any other node has then lost its lease, and refuses reads too if a renewal has told it of a revocation.
func (b *broadcaster) enforceConfiguration(ctx context.Context, remote *Remote) error {
	leases, cancel := context.WithTimeout(ctx, LeaseExpiry)
	defer cancel()
	for target := remote.GetConfiguration(); !b.offerConfiguration(leases, remote, target); {
		if wait.Sleep(leases, RenewalInterval) != nil {
			break
		}
	}
	if ctx.Err() != nil {
		return control.ErrOutcomeUnknown
	}
	return nil
}

// offerConfiguration reports whether every node of both clusters has adopted target or a later Configuration.
func (b *broadcaster) offerConfiguration(ctx context.Context, remote *Remote, target *control.Configuration) bool {
	nodes := target.ListNodeIDs(topology.Clusters[:]...)
	confirmed := CallNodes(nodes, func(node topology.NodeID) error {
		recipient := b.getRecipient(node)
		if err := recipient.lock.Acquire(ctx, 1); err != nil {
			return err
		}
		defer recipient.lock.Release(1)
		if recipient.revision >= target.Revision {
			return nil
		}
		latest := remote.GetConfiguration()
		err := remote.exchangeWith(ctx, node, latest)
		if err == nil {
			recipient.revision = latest.Revision
		}
		return err
	})
	return len(confirmed) == len(nodes)
}
