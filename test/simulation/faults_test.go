package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// pastLease exceeds a lease together with the margin of a failover.
	pastLease      = 5 * time.Second
	commandTimeout = 10 * time.Second
)

// injector runs the faults of one track, one after the other. Tracks run
// concurrently and control different resources.
type injector struct {
	*deployment
	random *rand.Rand
	shape  layout

	preferredSite topology.Site // Of drawRunningMachines.
	isUndisturbed bool          // Every fault of runInterrupted had ended before its current attempt.
}

type fault func(*injector)

func listTracks() [][]fault {
	return [][]fault{
		{
			(*injector).crashNodes, (*injector).crashAtFileOperation, (*injector).crashCluster, (*injector).crashCluster,
			(*injector).failFsync, (*injector).fillDisks, (*injector).wipeDisk, (*injector).rollBackDisk,
			(*injector).damageLog, (*injector).shutDownNode, (*injector).loseNodes,
			(*injector).exhaustDisks, (*injector).damageIndex, (*injector).corruptCluster,
			(*injector).interruptPackDisk, (*injector).destroyPackDisk, (*injector).corruptFragments,
		},
		{
			(*injector).cutClusterLink, (*injector).cutClusterLink, (*injector).isolateSite, (*injector).isolateNodes,
			(*injector).cutRandomRoutes, (*injector).resetConnections, (*injector).slowLink, (*injector).slowNode,
		},
		{(*injector).failOver, (*injector).failOver, (*injector).switchOver, (*injector).sleepRandomly},
		{(*injector).slowDisks, (*injector).jumpClock, (*injector).sleepRandomly},
	}
}

// injectFaults runs a random subset of the tracks, always including the first,
// and starts no fault after duration. Every fault restores what it changed.
func injectFaults(d *deployment, shape layout, random *rand.Rand, duration time.Duration) {
	deadline := time.Now().Add(duration)
	var tracks sync.WaitGroup
	for index, track := range listTracks() {
		if index > 0 && random.IntN(5) == 0 {
			continue
		}
		i := &injector{deployment: d, shape: shape, random: rand.New(rand.NewPCG(random.Uint64(), 0))}
		tracks.Go(func() {
			for i.sleepUpTo(3 * time.Second); time.Now().Before(deadline) && !d.t.Failed(); i.sleepUpTo(3 * time.Second) {
				track[i.random.IntN(len(track))](i)
			}
		})
	}
	tracks.Wait()
}

func drawDuration(random *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(random.Int64N(int64(high-low)+1))
}

func (i *injector) sleepUpTo(duration time.Duration) { time.Sleep(drawDuration(i.random, 0, duration)) }

func (i *injector) sleepRandomly() { i.sleepUpTo(pastLease) }

func (i *injector) drawMachines(maxCount int) []*machine {
	machines := slices.Clone(i.machines)
	i.random.Shuffle(len(machines), func(x, y int) { machines[x], machines[y] = machines[y], machines[x] })
	return machines[:1+i.random.IntN(maxCount)]
}

// drawKeptPercent favors a power loss that keeps nothing, and a kill that keeps everything.
func (i *injector) drawKeptPercent() int { return min(100, max(0, i.random.IntN(200)-70)) }

func (i *injector) isolate(machines []*machine) (heal func()) {
	isIsolated := func(id topology.NodeID) bool {
		return slices.ContainsFunc(machines, func(m *machine) bool { return m.id == id })
	}
	return i.cutRoutes(func(r route) bool { return isIsolated(r.from) != isIsolated(r.to) })
}

// restart crashes machines at one instant and starts them at different times.
func (i *injector) restart(machines []*machine) {
	if i.random.IntN(2) == 0 { // Peers get no reset from a machine without power.
		defer i.isolate(machines)()
	}
	for _, m := range machines {
		m.process.crash(i.drawKeptPercent())
	}
	for _, m := range machines {
		m.stop(0)
	}
	i.sleepUpTo(pastLease)
	for _, m := range machines {
		m.start()
		i.sleepUpTo(time.Duration(i.random.IntN(2)) * time.Second)
	}
}

func (i *injector) crashNodes() { i.restart(i.drawMachines(len(i.machines))) }

// loseNodes keeps a node or a whole site down for longer than the repair delay.
// It then returns at any stage of the moves of its replicas and votes.
func (i *injector) loseNodes() {
	machines := i.drawMachines(1)
	if i.random.IntN(3) == 0 {
		machines = i.listMachines(machines[0].id.GetSite())
	}
	for _, m := range machines {
		m.stop(i.drawKeptPercent())
	}
	time.Sleep(drawDuration(i.random, shortRepairDelay, 3*shortRepairDelay))
	for _, m := range machines {
		m.start()
	}
	i.interruptRecovery(machines[0])
}

func (i *injector) shutDownNode() {
	m := i.drawMachines(1)[0]
	i.logEvent("shut down %s", m.id)
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	defer cancel()
	if err := m.process.node.Shutdown(ctx); err != nil {
		i.t.Errorf("shut down %s: %v", m.id, err)
	}
	i.restart([]*machine{m})
}

func (i *injector) crashCluster() {
	site := i.findPrimary()
	if i.random.IntN(4) == 0 {
		site = site.GetPeer()
	}
	i.restart(i.listMachines(site))
}

func (i *injector) crashAtFileOperation() { i.interruptFileOperations(i.drawMachines(1)[0]) }

// interruptRecovery crashes a node that has just started up to three times, while
// it replays its log or copies a snapshot.
func (i *injector) interruptRecovery(m *machine) {
	for range i.random.IntN(6) - 2 {
		i.interruptFileOperations(m)
	}
}

// interruptFileOperations cuts the power between two steps of a flush, a
// checkpoint, a segment change or a configuration write.
func (i *injector) interruptFileOperations(m *machine) {
	p, keptPercent := m.process, i.drawKeptPercent()
	var remaining atomic.Int32
	remaining.Store(1 + i.random.Int32N(30))
	p.trap.Store(new(func(operation errorfs.Op) error {
		isAppend := isLogSync(operation) || operation.Kind == errorfs.OpFileWriteAt
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && !isAppend && remaining.Add(-1) == 0 {
			p.crash(keptPercent)
		}
		return nil
	}))
	select {
	case <-p.crashed:
	case <-time.After(pastLease):
	}
	i.restart([]*machine{m})
}

// failFsync fails one fsync of a log. The node must stop, and must not have
// acknowledged what the fsync covered.
func (i *injector) failFsync() {
	m := i.drawMachines(1)[0]
	i.logEvent("fail an fsync of %s", m.id)
	var hasFailed atomic.Bool
	m.process.trap.Store(new(func(operation errorfs.Op) error {
		if isLogSync(operation) && !hasFailed.Swap(true) {
			return errorfs.ErrInjected
		}
		return nil
	}))
	select {
	case <-m.process.failed:
	case <-time.After(2 * time.Second):
		// The log reports a failure without delay, so it has done so once all goroutines wait.
		m.process.trap.Store(nil)
		if time.Sleep(time.Nanosecond); hasFailed.Load() && !isClosed(m.process.failed) {
			i.t.Errorf("node %s survived a failed fsync", m.id)
		}
	}
	i.restart([]*machine{m})
}

func (i *injector) wipeDisk() {
	m := i.drawMachines(1)[0]
	i.damageDisk(m, "wipe", func() { m.disk = vfs.NewCrashableMem() })
}

func (i *injector) rollBackDisk() {
	m := i.drawMachines(1)[0]
	backup := m.disk.CrashClone(vfs.CrashCloneCfg{})
	age := drawDuration(i.random, 2*time.Second, pastLease)
	if isFileCopy := age%2 == 0; isFileCopy {
		backup = i.copyFiles(backup)
	}
	time.Sleep(age)
	i.damageDisk(m, "roll back", func() { m.disk = backup })
}

// damageDisk begins and ends with every replica caught up, because losing two
// copies of a shard is outside the guarantees. The node may lose power again
// while it recovers.
func (i *injector) damageDisk(m *machine, description string, damage func()) {
	err := i.waitUntilReplicated()
	if err == nil {
		m.stop(0)
		i.logEvent("%s the disk of %s", description, m.id)
		damage()
		m.start()
		i.interruptRecovery(m)
		err = i.waitUntilReplicated()
	}
	if err != nil {
		i.t.Errorf("%s the disk of %s: %v", description, m.id, err)
	}
}

func (i *injector) cutClusterLink() {
	defer i.cutRoutes(func(r route) bool {
		return r.from.GetSite() != topology.Witness && r.to.GetSite() == r.from.GetSite().GetPeer()
	})()
	i.sleepUpTo(3 * pastLease)
}

func (i *injector) isolateSite() {
	defer i.isolate(i.listMachines(i.drawMachines(1)[0].id.GetSite()))()
	i.sleepUpTo(3 * pastLease)
}

func (i *injector) isolateNodes() {
	defer i.isolate(i.drawMachines(3))()
	i.sleepUpTo(2 * pastLease)
}

// cutRandomRoutes makes connectivity asymmetric and intransitive.
func (i *injector) cutRandomRoutes() {
	share := i.random.Float64() / 2
	defer i.cutRoutes(func(route) bool { return i.random.Float64() < share })()
	i.sleepRandomly()
}

// resetConnections loses the requests and replies that are in flight.
func (i *injector) resetConnections() {
	i.logEvent("reset connections")
	for range 50 {
		i.network.Reset(i.drawMachines(1)[0].id, i.drawMachines(1)[0].id)
		i.sleepUpTo(100 * time.Millisecond)
	}
}

func (i *injector) slowLink() {
	delay := drawDuration(i.random, 0, 500*time.Millisecond)
	i.logEvent("delay the links by %v", delay)
	i.setLinkDelay(delay)
	i.sleepRandomly()
	i.setLinkDelay(i.shape.linkDelay)
}

func (i *injector) slowDisks() {
	for _, m := range i.drawMachines(3) {
		latency := drawDuration(i.random, 0, 2*time.Second>>i.random.IntN(5))
		i.logEvent("delay the disk of %s by up to %v", m.id, latency)
		m.diskLatency.Store(int64(latency))
	}
	i.sleepRandomly()
	for _, m := range i.machines {
		m.diskLatency.Store(int64(defaultDiskLatency))
	}
}

// jumpClock leaves the offset in place. It stays within what signatures tolerate.
func (i *injector) jumpClock() {
	for _, m := range i.drawMachines(len(i.machines)) {
		offset := drawDuration(i.random, -5*time.Minute, 5*time.Minute)
		i.logEvent("offset the clock of %s by %v", m.id, offset)
		m.clockOffset.Store(int64(offset))
	}
}

func (i *injector) failOver() {
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	defer cancel()
	target := i.findPrimary().GetPeer()
	i.logEvent("fail over to %s", target)
	_, err := i.operator.Failover(ctx, target)
	i.logEvent("the failover returned %v", err) // Another fault may make it fail.
	i.sleepRandomly()
}

func (i *injector) switchOver() {
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	defer cancel()
	target := i.findPrimary().GetPeer()
	i.logEvent("switch over to %s", target)
	_, err := i.operator.Switchover(ctx, target)
	i.logEvent("the switchover returned %v", err)
}
