package chaos

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

func (i *injection) killNodes() {
	nodes := i.shuffleNodes(i.drawCluster())[:1+i.random.IntN(2)]
	i.kill(nodes...)
	i.sleepBetween(0, 3*time.Second)
	i.start(nodes...)
}

func (i *injection) restartNodes() {
	ctx, cancel := context.WithTimeout(i.ctx, recoveryTimeout)
	defer cancel()
	site := i.drawCluster()
	for _, node := range i.shuffleNodes(site) {
		// A process that has not yet installed its signal handler cannot exit gracefully.
		i.recordError(i.cluster.WaitUntilLive(ctx, site))
		i.logEvent("terminate %s", node)
		i.recordError(i.cluster.TerminateNode(ctx, node))
		i.start(node)
		i.sleepBetween(0, 500*time.Millisecond)
	}
}

func (i *injection) pauseNode() {
	defer i.pause(i.drawNode())()
	i.sleep(min(pastLease, i.drawDuration(500*time.Millisecond, 2*pastLease)))
}

func (i *injection) slowNode() {
	node, bottleneck := i.drawNode(), devcluster.Bottlenecks[i.random.IntN(len(devcluster.Bottlenecks))]
	i.logEvent("slow down the %s of %s", bottleneck, node)
	i.recordError(i.cluster.SlowNode(node, bottleneck))
	i.sleepBetween(2*time.Second, 6*time.Second)
	i.recordError(i.cluster.SlowNode(node, devcluster.NoBottleneck))
}

func (i *injection) killCluster() {
	site := i.drawCluster()
	nodes := i.shuffleNodes(site)
	i.killSite(site)
	i.sleepBetween(0, 2*time.Second)
	i.start(nodes[1:]...)
	if i.random.IntN(2) == 0 {
		i.sleep(pastLease)
	}
	i.start(nodes[0])
}

// killSite kills every node at site at the same instant.
func (i *injection) killSite(site topology.Site) {
	i.recordError(i.cluster.FindCrashes())
	i.logEvent("kill cluster %s", site)
	i.cluster.StopCluster(site)
}

func (i *injection) loseWitness() {
	witness := i.listMembers(topology.Witness)
	if i.random.IntN(2) == 0 {
		defer i.pause(witness...)()
	} else {
		i.kill(witness...)
		defer i.start(witness...)
	}
	i.sleepBetween(time.Second, pastLease)
}
