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
		if err := i.cluster.WipeNode(node); err != nil {
			return err
		}
		i.start(node)
		i.addPackDisks(node)
		return nil
	})
}

// addPackDisks formats the pack disks of running nodes that were wiped. A node takes an empty directory for a disk that is not mounted.
func (i *injection) addPackDisks(nodes ...topology.NodeID) {
	for _, node := range nodes {
		for _, directory := range i.cluster.ListPackDirectories(node) {
			i.runUntilSuccess("disk", "add", node.String(), directory)
		}
	}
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

// damageDisk applies damage, which may leave the node stopped, to one node or to the witness.
func (i *injection) damageDisk(damage func(topology.NodeID) error) {
	node := i.drawNodeOrWitness()
	if i.recordError(i.waitUntilReplicated(i.ctx)); i.err != nil {
		return
	}
	i.recordError(damage(node))
	i.start(node)
	i.recordError(i.waitUntilReplicated(i.ctx))
}
