package simulation

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/topology"
)

// command does what one invocation of the executable does.
type command func(context.Context, *operator.Operator) error

// runInterrupted repeats run until it succeeds, while nodes restart, mount their disks late and are isolated. Once these
// faults have ended, run may fail only once more. otherFault, unless it is nil, occurs among them. They prefer the nodes of site.
func (i *injector) runInterrupted(name string, site topology.Site, otherFault fault, run command) {
	machineFaults := i.drawFaults((*injector).restartRunningNodes, (*injector).restartAtNextStep, (*injector).mountDisksLate)
	if otherFault != nil {
		machineFaults = slices.Insert(machineFaults, i.random.IntN(len(machineFaults)+1), otherFault)
	}
	networkFaults := i.drawFaults((*injector).isolateNodes, (*injector).isolateSite, (*injector).cutClusterLink, (*injector).resetConnections)
	var skipsRemainingFaults atomic.Bool
	var tracks sync.WaitGroup
	for _, faults := range [][]fault{machineFaults, networkFaults} {
		track := &injector{deployment: i.deployment, shape: i.shape, preferredSite: site, random: rand.New(rand.NewPCG(i.random.Uint64(), 0))}
		tracks.Go(func() {
			for index, inject := range faults {
				if index > 0 || track.random.IntN(2) == 0 {
					track.sleepUpTo(16 * time.Second >> track.random.IntN(8))
				}
				if !skipsRemainingFaults.Load() {
					inject(track)
				}
			}
		})
	}
	faultsEnded := make(chan struct{})
	go func() {
		tracks.Wait()
		close(faultsEnded)
	}()
	defer tracks.Wait()

	i.sleepUpTo(time.Second)
	for failureCount := 0; ; time.Sleep(pastLease) {
		i.isUndisturbed = isClosed(faultsEnded)
		i.logEvent("run %s for cluster %s", name, site)
		err := run(newRecoveryContext(i.t), operator.New(i.operatorTransport, i.config.GetNodes()))
		i.logEvent("%s returned %v", name, err)
		if err == nil {
			skipsRemainingFaults.Store(i.random.IntN(2) == 0) // They would give repairs the time to hide a false claim.
			return
		}
		if i.isUndisturbed {
			if failureCount++; failureCount > 1 {
				i.t.Fatalf("%s fails without a fault: %v", name, err)
			}
		}
	}
}

func (i *injector) drawFaults(kinds ...fault) (faults []fault) {
	for range 1 + i.random.IntN(4) {
		faults = append(faults, kinds[i.random.IntN(len(kinds))])
	}
	return faults
}

// drawRunningMachines returns a few machines or a whole site.
func (i *injector) drawRunningMachines() []*machine {
	machines := i.drawMachines(4)
	switch i.random.IntN(5) {
	case 0:
		machines = i.listMachines(machines[0].id.GetSite())
	case 1, 2:
		machines = i.listMachines(i.preferredSite)
	case 3:
		machines = i.shuffleMachines(i.preferredSite)[1:]
	}
	return slices.DeleteFunc(machines, func(m *machine) bool { return m.process == nil })
}

func (i *injector) restartRunningNodes() { i.restart(i.drawRunningMachines()) }

// restartAtNextStep restarts nodes just after the control group has committed a step of the procedure.
func (i *injector) restartAtNextStep() {
	ctx, cancel := context.WithTimeout(context.Background(), 3*pastLease)
	defer cancel()
	var first *control.Configuration
	_, _ = i.operator.WaitUntil(ctx, func(c *control.Configuration) bool { // The procedure may have no step left.
		first = cmp.Or(first, c)
		return c.TopologyRevision != first.TopologyRevision
	})
	i.sleepUpTo(time.Second >> i.random.IntN(6))
	i.restartRunningNodes()
}

// mountDisksLate restarts nodes without their first pack disk, which appears up to 45 s later.
func (i *injector) mountDisksLate() {
	machines := slices.DeleteFunc(i.drawRunningMachines(), func(m *machine) bool {
		_, err := m.disk.Stat(m.listPackDirectories()[0])
		return err != nil
	})
	for _, m := range machines {
		m.stop(i.drawKeptPercent())
		i.logEvent("unmount the first disk of %s", m.id)
		m.unmountPackDisk()
		m.start()
	}
	i.sleepUpTo(45 * time.Second >> i.random.IntN(4))
	for _, m := range machines {
		i.logEvent("mount the first disk of %s", m.id)
		m.mountPackDisk()
	}
}

// prepareRollback copies the disks of one of machines, and returns the fault that puts the copy back. It often returns nil instead.
func (i *injector) prepareRollback(machines []*machine) fault {
	if i.random.IntN(2) == 0 {
		return nil
	}
	m := machines[i.random.IntN(len(machines))]
	backup := m.disk.CrashClone(vfs.CrashCloneCfg{})
	time.Sleep(pastLease) // The node reports later watermarks.
	return func(i *injector) {
		isRunning := m.process != nil
		m.stop(0)
		i.logEvent("roll back the disks of %s", m.id)
		if m.disk = backup; isRunning {
			m.start()
		}
	}
}
