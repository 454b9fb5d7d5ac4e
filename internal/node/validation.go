package node

import (
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/shard"
)

// validateCommand guards the shards' logs. The control leader validates a submission before it encodes the entry.
func (n *Node) validateCommand(id multiraft.GroupID, data []byte) error {
	if id.IsControl() {
		return nil
	}
	return shard.ValidateCommand(data, n.control.GetConfiguration().ClusterVersion)
}
