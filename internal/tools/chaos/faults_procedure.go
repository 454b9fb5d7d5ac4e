package chaos

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/control/operator"
	"github.com/epochstore/epochstore/internal/topology"
)

// interruptProcedure runs one of the operator's procedures, with another fault during each of its commands.
func (i *injection) interruptProcedure() {
	// One more old disk would take these outside the guarantees.
	destructive := []func(*injection){
		(*injection).replaceNode, (*injection).restoreStandbyShards, (*injection).rebuildStandby, (*injection).forceFailover, (*injection).recoverControlGroup,
	}
	procedures := append(slices.Clip(destructive), (*injection).retireDisk, (*injection).compactClusters)
	index := i.random.IntN(len(procedures))
	i.interruptions = []func(*injection){(*injection).restartWithLateMounts, (*injection).restartWithLateMounts, (*injection).cutSites}
	if index >= len(destructive) {
		i.interruptions = append(i.interruptions, (*injection).rollBackDisk)
	}
	procedures[index](i)
}

// startInterruption injects one of i.interruptions, if there are any. The returned function waits for its end.
func (i *injection) startInterruption() (waitForEnd func()) {
	if len(i.interruptions) == 0 {
		return func() {}
	}
	inject := i.interruptions[i.random.IntN(len(i.interruptions))]
	concurrent := &injection{ctx: i.ctx, deployment: i.deployment, random: rand.New(rand.NewPCG(i.random.Uint64(), 0))}
	var running sync.WaitGroup
	running.Go(func() {
		concurrent.sleepBetween(0, 16*time.Second>>concurrent.random.IntN(6))
		inject(concurrent)
	})
	return func() {
		running.Wait()
		i.recordError(concurrent.err)
	}
}

// restartWithLateMounts kills some running nodes of a cluster, and starts them before their first pack disk is mounted.
func (i *injection) restartWithLateMounts() {
	nodes := i.shuffleNodes(topology.Clusters[i.random.IntN(len(topology.Clusters))])
	nodes = slices.DeleteFunc(nodes[:1+i.random.IntN(len(nodes))], func(node topology.NodeID) bool { return i.cluster.GetPID(node) == 0 })
	i.kill(nodes...)
	for _, node := range nodes {
		directory := i.cluster.ListPackDirectories(node)[0]
		if err := os.Rename(directory, directory+".unmounted"); errors.Is(err, os.ErrNotExist) {
			continue
		} else if i.recordError(err); err == nil {
			defer func() {
				i.logEvent("mount %s", directory)
				i.recordError(errors.Join(os.RemoveAll(directory), os.Rename(directory+".unmounted", directory)))
			}()
		}
	}
	i.start(nodes...)
	i.sleepBetween(0, pastLease)
}

// findNodeStatus returns the status of a random node at site that isSelected accepts, once CheckReplicated holds.
func (i *injection) findNodeStatus(site topology.Site, isSelected func(admin.NodeStatus) bool) (found admin.NodeStatus) {
	i.recordError(i.waitForStatus(i.ctx, func(status *admin.Status) error {
		for _, index := range i.random.Perm(len(status.Nodes)) {
			if found = status.Nodes[index]; found.ID.GetSite() == site && isSelected(found) {
				return CheckReplicated(status)
			}
		}
		return errors.New("site " + site.String() + " has no suitable node")
	}))
	return found
}

// retireDisk destroys a disk as soon as the command permits its removal, and adds an empty one.
func (i *injection) retireDisk() {
	node := i.findNodeStatus(i.drawCluster(), func(node admin.NodeStatus) bool { return len(node.Disks) == diskCount })
	if i.err != nil {
		return
	}
	i.runUntilSuccess("disk", "retire", node.Disks[0].ID.String())
	i.recordError(retryUntilSuccess(i.ctx, func() error { return i.cluster.ReplaceDisk(i.ctx, node.ID, 0) }))
	i.recordError(i.waitUntilReplicated(i.ctx))
}

func (i *injection) compactClusters() { i.runUntilSuccess("compact") }

// recoverControlGroup destroys the data directory of one control voter at each site.
func (i *injection) recoverControlGroup() {
	var voters []topology.NodeID
	for _, site := range []topology.Site{topology.Witness, topology.ClusterA, topology.ClusterB} {
		voters = append(voters, i.findNodeStatus(site, func(node admin.NodeStatus) bool { return node.IsControlVoter }).ID)
	}
	if i.err != nil {
		return
	}
	i.kill(voters...)
	i.logEvent("wipe the data directories of %v", voters)
	for _, node := range voters {
		i.recordError(os.RemoveAll(i.cluster.GetConfig().GetDataDirectory(node)))
	}
	i.start(voters...)
	waitForInterruption := i.startInterruption()
	i.recordError(retryUntilSuccess(i.ctx, func() error {
		if err := i.runBoundedCommand("control", "recover"); err != nil && !strings.Contains(err.Error(), operator.ErrHasQuorum.Error()) {
			return err
		}
		return nil
	}))
	waitForInterruption()
	i.recordError(i.waitUntilReplicated(i.ctx))
}
