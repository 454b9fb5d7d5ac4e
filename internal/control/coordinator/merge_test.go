package coordinator

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// replaceOperator starts an Operator which, like a new command, knows only what the running nodes know.
func (d *deployment) replaceOperator(addedNodes ...topology.Node) {
	network := require.Value(transport.New(d.network.NewOptions(transport.Operator)))
	d.t.Cleanup(func() { require.NoError(d.t, network.Close()) })
	d.Operator = operator.New(network, slices.Concat(d.initial.Nodes, addedNodes))
}

// forceFailoverPast calls change while cluster b is stopped, stops the other sites and forces b. It returns the stopped nodes.
func (d *deployment) forceFailoverPast(change func()) []topology.NodeID {
	d.stopNodes(listNodes(b, testNodeCount)...)
	change()
	stopped := require.Value(d.Refresh(d.t.Context())).ListNodeIDs(a, witness)
	time.Sleep(time.Second)
	d.stopNodes(stopped...)
	d.startNodes(listNodes(b, testNodeCount)...)
	d.replaceOperator()
	d.forceRestartedCluster(b)
	return stopped
}

// ForceFailover makes no statement, which suffices for nodes that have kept running.
func (d *deployment) ForceFailover(ctx context.Context, site topology.Site) (*control.Configuration, error) {
	return d.Operator.ForceFailover(ctx, site, operator.ForkOptions{})
}

// forceRestartedCluster requires that a forced failover asks for the date of the control state, and accepts that.
func (d *deployment) forceRestartedCluster(site topology.Site) *control.Configuration {
	d.t.Helper()
	_, err := d.ForceFailover(d.t.Context(), site)
	refusal, isRefusal := errors.AsType[*operator.StateNotAcceptedError](err)
	if !isRefusal {
		d.t.Fatalf("the forced failover of restarted nodes returned %v, expected a request to accept their state", err)
	}
	return require.Value(d.Operator.ForceFailover(d.t.Context(), site, operator.ForkOptions{AcceptedStateDate: &refusal.Date}))
}

// addSpareNode returns the Configuration in which the spare node of cluster a has its share of the replicas.
func (d *deployment) addSpareNode() *control.Configuration {
	spare := topology.NewNodeID(a, testNodeCount)
	d.startNodes(spare)
	require.Value(d.Submit(d.t.Context(), control.ChangeNodes{Add: d.describeNodes(spare)}))
	time.Sleep(30 * time.Second)
	return d.waitUntil("the node has replicas", func(c *control.Configuration) bool {
		return len(c.ListAssignments(spare)) > 0 && len(c.Clusters[a].Departing) == 0
	})
}

func expectClusterA(t *testing.T, actual, expected *control.Configuration) {
	t.Helper()
	if !slices.Equal(actual.ListNodes(a), expected.ListNodes(a)) || !slices.EqualFunc(actual.Clusters[a].Placement, expected.Clusters[a].Placement, slices.Equal) {
		t.Errorf("cluster a has the nodes %v and the placement %v, expected %v and %v", actual.ListNodeIDs(a), actual.Clusters[a].Placement, expected.ListNodeIDs(a), expected.Clusters[a].Placement)
	}
}

func TestReturningClusterKeepsItsMovedReplicas(t *testing.T) {
	runTest(t, control.InitialOptions{}, func(t *testing.T, d *deployment) {
		var grown *control.Configuration
		d.startNodes(d.forceFailoverPast(func() { grown = d.addSpareNode() })...)
		expectClusterA(t, d.waitUntil("a has drained", isDrained), grown)
	})
}

func TestClusterThatCouldNotMergeIsForcedFromItsOwnState(t *testing.T) {
	runTest(t, control.InitialOptions{}, func(t *testing.T, d *deployment) {
		var grown *control.Configuration
		stopped := d.forceFailoverPast(func() { grown = d.addSpareNode() })
		d.stopNodes(listNodes(b, testNodeCount)[1:]...)
		delete(d.disks, topology.NewNodeID(witness, 0)) // It has nothing to merge, and adopts the group of b.
		time.Sleep(5 * time.Second)
		d.startNodes(stopped...)
		time.Sleep(5 * time.Second)
		d.stopNodes(listNodes(b, 1)...)
		expectClusterA(t, d.forceRestartedCluster(a), grown)
	})
}

func TestForcedFailoverKeepsTheWatermarks(t *testing.T) {
	for name, hasBackup := range map[string]bool{"old disks": true, "empty disks": false} {
		t.Run(name, func(t *testing.T) {
			runTest(t, control.InitialOptions{DisableAutomaticFailover: true}, func(t *testing.T, d *deployment) {
				nodes, backups := listNodes(a, testNodeCount), map[topology.NodeID]vfs.FS{}
				d.stopNodes(nodes...)
				for _, id := range nodes {
					if backups[id] = vfs.NewMem(); hasBackup {
						require.Value(vfs.Clone(d.disks[id], backups[id], "/", "/"))
					}
				}
				d.startNodes(nodes...)
				time.Sleep(10 * time.Second) // Each shard logs the entry of a new term.
				stopped := d.forceFailoverPast(func() {})
				for _, id := range nodes {
					d.disks[id] = backups[id]
				}
				delete(d.disks, topology.NewNodeID(witness, 0)) // Cluster a waits for it, but only the watermarks of b must count.
				d.startNodes(stopped...)
				time.Sleep(10 * time.Second)
				c := require.Value(d.Refresh(t.Context()))
				if awaited := c.ListAwaitedNodes(a); len(awaited) > 0 {
					t.Fatalf("cluster a awaits the nodes %v, expected only its watermarks to prevent the drain and the promotion", awaited)
				}
				if isDrained(c) {
					t.Errorf("the epochs are %+v although cluster a has lost entries", c.Epochs)
				}
				if _, err := d.Failover(t.Context(), a); err == nil {
					t.Error("cluster a was promoted although it has lost entries")
				}
			})
		})
	}
}

func TestReplacedGroupStaysFencedWithoutVotersInTheForcedCluster(t *testing.T) {
	runTest(t, control.InitialOptions{RepairDelay: 5 * time.Second}, func(t *testing.T, d *deployment) {
		stopped := d.forceFailoverPast(func() {
			d.waitUntil("b has no vote", func(c *control.Configuration) bool {
				return len(control.SubtractNodes(c.ListPossibleVoters(), c.ListNodeIDs(a, witness))) == 0
			})
		})
		d.stopNodes(listNodes(b, testNodeCount)[1:]...) // The new group has no leader that could announce it.
		time.Sleep(5 * time.Second)
		for range 2 {
			d.startNodes(stopped...)
			time.Sleep(5 * time.Second)
			expectRefusal(t, d.getNode(a, 0))
			d.stopNodes(stopped...)
			d.cutSites(b, a, witness)
		}
	})
}

// replaceWitnessPastStandby replaces the witness by successor while b is stopped, and then runs only b. It returns
// a function that starts the old witness and cluster a on backups from before the replacement.
func (d *deployment) replaceWitnessPastStandby(successor topology.NodeID) (startBackups func()) {
	nodes, oldWitness := listNodes(a, testNodeCount), topology.NewNodeID(witness, 0)
	d.stopNodes(listNodes(b, testNodeCount)...)
	d.waitUntil("b has no vote", func(c *control.Configuration) bool {
		return len(control.SubtractNodes(c.ListPossibleVoters(), c.ListNodeIDs(a, witness))) == 0
	})
	backups := map[topology.NodeID]vfs.FS{}
	// One site keeps running, so that the control group serves without cluster b.
	for _, site := range [][]topology.NodeID{{oldWitness}, nodes} {
		d.stopNodes(site...)
		for _, id := range site {
			backups[id] = vfs.NewMem()
			require.Value(vfs.Clone(d.disks[id], backups[id], "/", "/"))
		}
		d.startNodes(site...)
		time.Sleep(5 * time.Second)
	}
	d.stopNodes(oldWitness)
	d.startNodes(successor)
	d.waitUntil("the control group has a leader", func(*control.Configuration) bool { return true })
	require.NoError(d.t, d.ChangeNodes(d.t.Context(), d.describeNodes(successor), []topology.NodeID{oldWitness}))
	d.waitUntilSettled()
	time.Sleep(10 * time.Second) // Each shard logs the entry of a new term.
	d.stopNodes(append(listNodes(a, testNodeCount), successor)...)
	d.startNodes(listNodes(b, testNodeCount)...)
	return func() {
		maps.Copy(d.disks, backups)
		d.startNodes(append(listNodes(a, testNodeCount), oldWitness)...)
		time.Sleep(10 * time.Second)
	}
}

// Only the configuration file names the witness that has the last watermarks.
func TestBackupFromBeforeTheReplacementOfTheWitnessDoesNotDrain(t *testing.T) {
	runTest(t, control.InitialOptions{DisableAutomaticFailover: true, RepairDelay: 5 * time.Second}, func(t *testing.T, d *deployment) {
		successor := topology.NewNodeID(witness, 1)
		startBackups := d.replaceWitnessPastStandby(successor)
		d.replaceOperator(d.describeNodes(successor)...)
		d.forceRestartedCluster(b)
		startBackups()
		if c := require.Value(d.Refresh(t.Context())); isDrained(c) {
			t.Fatalf("the epochs are %+v before %s has returned", c.Epochs, successor)
		}
		d.startNodes(successor)
		d.waitUntil("no node is awaited", func(c *control.Configuration) bool { return len(c.ListAwaitedNodes(a)) == 0 })
		time.Sleep(10 * time.Second)
		if c := require.Value(d.Refresh(t.Context())); isDrained(c) {
			t.Errorf("the epochs are %+v although cluster a has lost entries", c.Epochs)
		}
	})
}

// No node and no file names the new witness, so only the operator can tell that the printed state is out of date.
func TestForcedFailoverWithAFileFromBeforeTheReplacementOfTheWitnessShowsTheOldState(t *testing.T) {
	runTest(t, control.InitialOptions{DisableAutomaticFailover: true, RepairDelay: 5 * time.Second}, func(t *testing.T, d *deployment) {
		stoppedAt := time.Now()
		d.replaceWitnessPastStandby(topology.NewNodeID(witness, 1))
		d.replaceOperator()
		_, err := d.ForceFailover(t.Context(), b)
		refusal, isRefusal := errors.AsType[*operator.StateNotAcceptedError](err)
		if !isRefusal || refusal.Date.After(stoppedAt) || !strings.Contains(err.Error(), "witness0]") {
			t.Errorf("the forced failover returned %v, expected a refusal with the old witness and a date before %v", err, stoppedAt)
		}
		if generation := d.getNode(b, 0).GetConfiguration().GetGeneration(); generation != 0 {
			t.Errorf("the generation is %d after the refusal, expected 0", generation)
		}
	})
}
