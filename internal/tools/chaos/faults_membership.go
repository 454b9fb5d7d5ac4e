package chaos

import (
	"github.com/epochstore/epochstore/internal/topology"
)

// replaceNode replaces a node or the witness, running or dead, with a new one.
func (i *injection) replaceNode() {
	old := i.drawNodeOrWitness()
	if i.recordError(i.waitUntilReplicated(i.ctx)); i.err != nil {
		return
	}
	added, err := i.cluster.AddNode(old.GetSite())
	if i.recordError(err); err != nil {
		return
	}
	if i.random.IntN(2) == 0 {
		i.kill(old)
	}
	i.runUntilSuccess("node", "replace", old.String(), added.ID.String())
	i.cluster.KillNode(old)
	i.addRetired(old)
}

func (d *deployment) addRetired(node topology.NodeID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.retired = append(d.retired, node)
}
