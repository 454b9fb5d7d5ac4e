package node

import (
	"errors"
	"fmt"

	"github.com/epochstore/epochstore/internal/shard"
)

// CheckShardCounters runs shard.Shard.CheckCounters on each of the node's replicas. It reads all their rows, so only tests call it.
func (n *Node) CheckShardCounters() error {
	var failures []error
	for _, group := range n.host.ListGroups() {
		if replica, isShard := group.GetStateMachine().(*shard.Shard); isShard {
			if err := replica.CheckCounters(); err != nil {
				failures = append(failures, fmt.Errorf("shard %d: %w", group.GetID(), err))
			}
		}
	}
	return errors.Join(failures...)
}
