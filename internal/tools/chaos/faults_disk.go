package chaos

import (
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

// A disk fault begins and ends with every replica caught up. Losing two copies
// of a shard at once is outside the guarantees.

func (i *injection) wipeDisk() {
	i.damageDisk(func(node topology.NodeID) error {
		i.kill(node)
		i.logEvent("wipe %s", node)
		return i.cluster.WipeNode(node)
	})
}

func (i *injection) rollBackDisk() {
	i.damageDisk(func(node topology.NodeID) error {
		i.kill(node)
		if err := i.cluster.CopyDisk(node); err != nil {
			return err
		}
		i.start(node)
		i.sleepBetween(time.Second, 3*time.Second)
		i.kill(node)
		i.logEvent("roll back %s", node)
		return i.cluster.RollBackDisk(node)
	})
}

func (i *injection) corruptDisk() {
	i.damageDisk(func(node topology.NodeID) error {
		i.kill(node)
		i.logEvent("corrupt %s", node)
		return i.cluster.CorruptDisk(node, i.random.Uint64())
	})
}

// damageDisk applies damage, which leaves the node stopped, to one node or to the witness.
func (i *injection) damageDisk(damage func(topology.NodeID) error) {
	node := i.drawNodeOrWitness()
	if i.recordError(i.waitUntilReplicated(i.ctx)); i.err != nil {
		return
	}
	i.recordError(damage(node))
	i.start(node)
	i.recordError(i.waitUntilReplicated(i.ctx))
}
