package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const maxFaultsPerRound = 3

// resources is a set of the things that a fault controls. Faults that share
// none can overlap.
type resources uint8

const (
	nodeProcesses resources = 1 << iota
	witnessProcess
	network
	clocks
	epochCommands

	allButClocks = nodeProcesses | witnessProcess | network | epochCommands
)

// Fault is one kind of fault. It ends with its resources restored.
type Fault struct {
	Name        string
	Description string

	uses   resources
	inject func(*injection)
}

// ListFaults returns every kind of fault.
func ListFaults() []Fault {
	return []Fault{
		{"kill-node", "SIGKILL one node, or two of a cluster", nodeProcesses, (*injection).killNodes},
		{"restart-nodes", "restart the nodes of a cluster in turn with SIGTERM", nodeProcesses, (*injection).restartNodes},
		{"pause-node", "SIGSTOP a node, usually past its lease", nodeProcesses, (*injection).pauseNode},
		{"slow-node", "slow down a node's processors, network or disk", nodeProcesses, (*injection).slowNode},
		{"kill-cluster", "SIGKILL a cluster and return it whole or one node short", nodeProcesses, (*injection).killCluster},
		{"wipe-disk", "return a node with an empty disk", nodeProcesses | witnessProcess, (*injection).wipeDisk},
		{"roll-back-disk", "return a node with an older copy of its disk", nodeProcesses | witnessProcess, (*injection).rollBackDisk},
		{"corrupt-disk", "invert a byte in a node's log", nodeProcesses | witnessProcess, (*injection).corruptDisk},
		{"unreadable-page", "return a node with a page of its log that fails with EIO", nodeProcesses | witnessProcess, (*injection).failLogPage},
		{"corrupt-cluster", "damage different log entries on every node of a cluster", nodeProcesses | witnessProcess, (*injection).corruptCluster},
		{"fill-disks", "leave some nodes of a cluster little or no free space", nodeProcesses, (*injection).fillDisks},
		{"fail-disk", "destroy a pack disk of a running node, and replace it", nodeProcesses | witnessProcess, (*injection).failPackDisk},
		{"replace-node", "replace a running or dead node, or the witness", nodeProcesses | witnessProcess, (*injection).replaceNode},
		{"lose-witness", "SIGKILL or SIGSTOP the witness", witnessProcess, (*injection).loseWitness},
		{"cut-sites", "cut any of the links among a, b and the witness", network, (*injection).cutSites},
		{"cut-one-way", "cut some of those links in one direction", network, (*injection).cutOneWay},
		{"slow-link", "delay and cap the link between a and b", network, (*injection).slowLink},
		{"jump-clock", "set a cluster's wall clock up to five minutes off", clocks, (*injection).jumpClock},
		{"failover", "fail over to the standby", epochCommands, (*injection).failOver},
		{"competing-failovers", "run two failover commands at once", epochCommands, (*injection).runCompetingFailovers},
		{"switchover", "switch over to the standby", epochCommands, (*injection).switchOver},
		{"failback", "cut the link, kill the primary, fail over and drain it", nodeProcesses | network | epochCommands, (*injection).failBack},
		{"failover-during-drain", "fail over twice, leaving two backlogs", network | epochCommands, (*injection).failOverDuringDrain},
		{"interrupt-pulls", "during a slow drain, kill the old primary again or fail over to it", nodeProcesses | network | epochCommands, (*injection).interruptPulls},
		{"forced-failover", "kill the primary and the witness, force a failover and drain", allButClocks, (*injection).forceFailover},
		{"rebuild", "destroy the drained standby and rebuild it from the primary", allButClocks, (*injection).rebuildStandby},
		{"pause-primary", "SIGSTOP the primary, fail over and resume it", nodeProcesses | epochCommands, (*injection).pausePrimary},
		{"late-commit", "let the old primary commit writes after a failover", nodeProcesses | network | epochCommands, (*injection).commitLate},
		{"skipped-epochs", "force a failover to a cluster that missed the latest epoch", allButClocks, (*injection).forceFailoverPastUnknownEpochs},
		{"restore-shards", "wipe all but one node of the drained standby and restore its shards", allButClocks, (*injection).restoreStandbyShards},
	}
}

func selectFaults(names []string) ([]Fault, error) {
	all := ListFaults()
	if len(names) == 0 {
		return all, nil
	}
	var selected []Fault
	for _, name := range names {
		index := slices.IndexFunc(all, func(fault Fault) bool { return fault.Name == name })
		if index < 0 {
			return nil, fmt.Errorf("fault %q does not exist", name)
		}
		selected = append(selected, all[index])
	}
	return selected, nil
}

// injectFaults runs rounds of overlapping faults until duration has passed, and
// returns the names of the faults.
func injectFaults(ctx context.Context, target *deployment, faults []Fault, random *rand.Rand, duration time.Duration) (names []string, err error) {
	for start := time.Now(); time.Since(start) < duration && err == nil && ctx.Err() == nil; {
		var round errgroup.Group
		for _, fault := range drawRound(faults, random) {
			names = append(names, fault.Name)
			current := &injection{ctx: ctx, deployment: target, random: rand.New(rand.NewPCG(random.Uint64(), 0))}
			round.Go(func() error {
				current.sleepBetween(200*time.Millisecond, time.Second)
				target.logEvent("begin %s", fault.Name)
				fault.inject(current)
				target.logEvent("end %s", fault.Name)
				if current.err != nil {
					return fmt.Errorf("fault %s: %w", fault.Name, current.err)
				}
				return nil
			})
		}
		if err = round.Wait(); err == nil {
			err = target.cluster.FindCrashes()
		}
	}
	return names, err
}

// drawRound returns up to maxFaultsPerRound faults that share no resource.
func drawRound(faults []Fault, random *rand.Rand) (round []Fault) {
	var used resources
	count := 1 + random.IntN(maxFaultsPerRound)
	for _, index := range random.Perm(len(faults)) {
		if fault := faults[index]; len(round) < count && used&fault.uses == 0 {
			round, used = append(round, fault), used|fault.uses
		}
	}
	return round
}
