package controlrpc

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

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
	target := remote.GetConfiguration()
	CallNodes(target.ListNodeIDs(topology.Clusters[:]...), func(node topology.NodeID) error {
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
}
