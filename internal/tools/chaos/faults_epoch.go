package chaos

import (
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

func (i *injection) failOver() { i.changeEpoch("failover", i.findPrimary().GetPeer()) }

func (i *injection) switchOver() { i.changeEpoch("switchover", i.findPrimary().GetPeer()) }

func (i *injection) runCompetingFailovers() {
	var commands sync.WaitGroup
	commands.Go(i.failOver)
	i.sleepBetween(0, 100*time.Millisecond)
	i.changeEpoch("failover", topology.Clusters[i.random.IntN(len(topology.Clusters))])
	commands.Wait()
}

// buildBacklog cuts the link until healLinks, and returns the primary once it
// holds unshipped changes.
func (i *injection) buildBacklog() topology.Site {
	i.logEvent("cut a from b")
	i.cluster.CutLink()
	i.sleepBetween(time.Second, 2*time.Second)
	return i.findPrimary()
}

func (i *injection) failBack() {
	primary := i.buildBacklog()
	i.killSite(primary)
	i.changeEpoch("failover", primary.GetPeer())
	i.sleepBetween(time.Second, 2*time.Second)
	i.healLinks()
	i.start(i.listMembers(primary)...)
}

func (i *injection) failOverDuringDrain() {
	primary := i.buildBacklog()
	i.changeEpoch("failover", primary.GetPeer())
	i.sleepBetween(time.Second, 2*time.Second)
	// A drain of this size takes less time than a failover, so the link only flaps.
	defer i.degradeLink()()
	i.healLinks()
	i.sleepBetween(0, time.Second)
	i.cluster.CutLink()
	i.changeEpoch("failover", primary)
	i.sleepBetween(0, time.Second)
	i.healLinks()
	i.sleep(time.Second)
}

func (i *injection) pausePrimary() {
	primary := i.findPrimary()
	defer i.pause(i.listMembers(primary)...)()
	i.changeEpoch("failover", primary.GetPeer())
	i.sleepBetween(0, time.Second)
}

// commitLate leaves one node of an isolated primary running, with writes that it
// admitted under its lease and that commit only after the failover.
func (i *injection) commitLate() {
	primary := i.findPrimary()
	i.logEvent("isolate %s", primary)
	i.cluster.IsolateCluster(primary)
	var command sync.WaitGroup
	command.Go(func() { i.changeEpoch("failover", primary.GetPeer()) })
	i.sleep(2 * time.Second)
	resume := i.pause(i.shuffleNodes(primary)[1:]...)
	command.Wait()
	i.sleep(maxReplyDelay)
	resume()
	i.sleep(2 * time.Second)
	i.healLinks()
}
