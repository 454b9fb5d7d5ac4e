package chaos

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/topology"
)

// pastLease exceeds a lease together with the margin of a failover.
const pastLease = 4500 * time.Millisecond

// injection is one occurrence of a fault.
type injection struct {
	*deployment
	ctx    context.Context //nolint:containedctx // An injection is a single call.
	random *rand.Rand
	err    error // Of the steps so far. A fault continues after one, to restore its resources.
}

func (i *injection) recordError(err error) { i.err = errors.Join(i.err, err) }

func (i *injection) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(i.random.Int64N(int64(high-low)+1))
}

func (i *injection) sleep(duration time.Duration) { _ = wait.Sleep(i.ctx, duration) }

func (i *injection) sleepBetween(low, high time.Duration) { i.sleep(i.drawDuration(low, high)) }

// drawCluster prefers the primary, where a fault matters most.
func (i *injection) drawCluster() topology.Site {
	if i.random.IntN(3) == 0 {
		return i.findPrimary().GetPeer()
	}
	return i.findPrimary()
}

// shuffleNodes returns the members of site in random order.
func (i *injection) shuffleNodes(site topology.Site) []topology.NodeID {
	nodes := i.listMembers(site)
	i.random.Shuffle(len(nodes), func(x, y int) { nodes[x], nodes[y] = nodes[y], nodes[x] })
	return nodes
}

func (i *injection) drawNode() topology.NodeID { return i.shuffleNodes(i.drawCluster())[0] }

func (i *injection) drawNodeOrWitness() topology.NodeID {
	if i.random.IntN(6) == 0 {
		return i.listMembers(topology.Witness)[0]
	}
	return i.drawNode()
}

// kill first reports any crash, which the node's next start would hide.
func (i *injection) kill(nodes ...topology.NodeID) {
	i.recordError(i.cluster.FindCrashes())
	i.logEvent("kill %v", nodes)
	for _, node := range nodes {
		i.cluster.KillNode(node)
	}
}

func (i *injection) start(nodes ...topology.NodeID) {
	i.logEvent("start %v", nodes)
	for _, node := range nodes {
		i.recordError(i.cluster.StartNode(node))
	}
}

// pause stops nodes until the returned function is called.
func (i *injection) pause(nodes ...topology.NodeID) (resume func()) {
	i.logEvent("pause %v", nodes)
	start := i.history.GetTime()
	for _, node := range nodes {
		i.recordError(i.cluster.PauseNode(node))
	}
	return func() {
		i.logEvent("resume %v", nodes)
		for _, node := range nodes {
			i.recordError(i.cluster.ResumeNode(node))
			i.addPause(node, start)
		}
	}
}

// changeEpoch runs failover or switchover. Other faults can make either fail,
// which is recorded but is no error.
func (i *injection) changeEpoch(command string, to topology.Site) {
	ctx, cancel := context.WithTimeout(i.ctx, commandTimeout)
	defer cancel()
	_ = i.runCommand(ctx, command, "--to", to.String())
}
