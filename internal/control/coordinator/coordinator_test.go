package coordinator

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// All durations in these tests are virtual.

func runTest(t *testing.T, options control.InitialOptions, test func(t *testing.T, d *deployment)) {
	t.Helper()
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, startDeployment(t, options)) })
}

func expectWithin(t *testing.T, description string, elapsed, limit time.Duration) {
	t.Helper()
	t.Logf("%s took %v", description, elapsed)
	if elapsed > limit {
		t.Errorf("%s took %v, expected at most %v", description, elapsed, limit)
	}
}

func expectRefusal(t *testing.T, node *testNode) {
	t.Helper()
	if _, err := node.AcquireWrite(t.Context()); !errors.Is(err, control.ErrNotPrimary) {
		t.Errorf("AcquireWrite returned %v, expected ErrNotPrimary", err)
	}
}

func isDrained(c *control.Configuration) bool { return !c.HasUndrainedEpoch() }

func TestFailoverFencesAnIsolatedPrimary(t *testing.T) {
	runTest(t, control.InitialOptions{DisableAutomaticFailover: true}, func(t *testing.T, d *deployment) {
		_, err := d.Submit(t.Context(), control.BeginEpoch{Cluster: b, Reason: control.ReasonFailover})
		require.NoError(t, err)
		configuration, err := d.Failover(t.Context(), b)
		if err != nil || configuration.Epoch != 2 {
			t.Fatalf("a repeated failover returned %+v, %v", configuration, err)
		}

		// The isolated cluster's leases are as fresh as they can be.
		time.Sleep(5 * time.Second)
		d.cutSites(b, a, witness)
		for _, id := range listNodes(b, testNodeCount) {
			d.network.Cut(0, id)
		}
		start := time.Now()
		_, err = d.Failover(t.Context(), a)
		require.NoError(t, err)
		expectWithin(t, "the failover", time.Since(start), 5*time.Second)
		expectRefusal(t, d.getNode(b, 0))
		if role := d.getNode(b, 0).GetRole().Role; role != controlrpc.RoleFenced {
			t.Errorf("the isolated primary has the role %s", role)
		}
		d.network.Heal()
		d.waitUntil("all epochs are drained", isDrained)
	})
}

func TestSwitchoverWaitsForTheLeaseOfAnUnreachableNode(t *testing.T) {
	runTest(t, control.InitialOptions{}, func(t *testing.T, d *deployment) {
		// The node refuses connections, so its seal fails at once, but it keeps its lease.
		require.NoError(t, d.getNode(a, testNodeCount-1).transport.Close())
		_, err := d.Submit(t.Context(), control.BeginEpoch{Cluster: b, Reason: control.ReasonSwitchover})
		require.NoError(t, err)
		d.waitUntil("b is the primary", func(c *control.Configuration) bool { return c.GetPrimary() == b })
	})
}

func TestOppositeFailoversAgreeOnOnePrimary(t *testing.T) {
	runTest(t, control.InitialOptions{}, func(t *testing.T, d *deployment) {
		first := make(chan error)
		go func() {
			_, err := d.Failover(t.Context(), b)
			first <- err
		}()
		d.waitUntil("epoch 2 is pending", func(c *control.Configuration) bool { return c.Pending != nil })
		configuration, err := d.Failover(t.Context(), a)
		require.NoError(t, err)
		if err := <-first; !errors.Is(err, control.ErrConflict) || configuration.Epoch != 3 {
			t.Errorf("the first failover returned %v, and the epoch is %d", err, configuration.Epoch)
		}
		d.waitUntil("epoch 1 is drained", isDrained)
	})
}

func TestFailoverToAStoppedClusterIsRefused(t *testing.T) {
	runTest(t, control.InitialOptions{}, func(t *testing.T, d *deployment) {
		stopWrites := d.watchWrites(a)
		d.stopNodes(listNodes(b, testNodeCount)...)
		if _, err := d.Failover(t.Context(), b); err == nil {
			t.Error("a stopped cluster was promoted")
		}
		stopWrites()
	})
}

func TestSwitchoverHoldsAndForwardsWrites(t *testing.T) {
	runTest(t, control.InitialOptions{}, func(t *testing.T, d *deployment) {
		// The sites are 40 ms apart, and one node of each cluster learns of every change late.
		for _, from := range d.initial.Nodes {
			for _, to := range d.initial.Nodes {
				if from.ID.GetSite() != to.ID.GetSite() || to.ID.GetIndex() == testNodeCount-1 {
					d.network.SetDelay(from.ID, to.ID, 20*time.Millisecond)
				}
			}
		}
		for _, target := range []topology.Site{b, a, b} {
			source := target.GetPeer()
			stopWrites := d.watchWrites(source)
			done := make(chan error)
			go func() {
				_, err := d.Switchover(t.Context(), target)
				done <- err
			}()
			configuration := d.waitUntil("the epoch is active", func(c *control.Configuration) bool { return c.GetPrimary() == target })
			if configuration.HasUndrainedEpoch() {
				t.Error("the switchover left an undrained epoch")
			}
			time.Sleep(2 * time.Second)
			if node := d.getNode(source, 0); node.IsPrimary() || node.GetRole().Cluster != target {
				t.Errorf("the old primary has the role %+v and passes its health check: %t", node.GetRole(), node.IsPrimary())
			}
			expectWithin(t, "the longest hold", stopWrites(), time.Second)
			require.NoError(t, <-done)
			expectRefusal(t, d.getNode(source, 0))
		}
	})
}

func TestPendingSwitchoverAdmitsReadsUntilTheNodeIsSealed(t *testing.T) {
	runTest(t, control.InitialOptions{}, func(t *testing.T, d *deployment) {
		// The control leader needs 400 ms to learn that the shard of leaseHolder has drained.
		d.network.SetDelay(leaseHolder, d.findControlLeader(), 400*time.Millisecond)
		var submission sync.WaitGroup
		defer submission.Wait()
		submission.Go(func() {
			if _, err := d.Submit(t.Context(), control.BeginEpoch{Cluster: b, Reason: control.ReasonSwitchover}); err != nil {
				t.Error(err)
			}
		})
		time.Sleep(200 * time.Millisecond)
		node := d.getNode(a, 1)
		noWait, cancel := context.WithCancel(t.Context())
		cancel()
		if epoch, err := node.AcquireWrite(noWait); err == nil {
			t.Errorf("a write was admitted in epoch %d during the drain", epoch)
		}
		begun, err := node.BeginRead(noWait)
		require.NoError(t, err)
		if role := node.ConfirmRead(begun); role.Role != controlrpc.RolePrimary || role.Cluster != a {
			t.Errorf("a read during the drain has the role %+v, expected primary on cluster a", role)
		}

		// The other nodes are now sealed, and the activation awaits the reply of leaseHolder.
		time.Sleep(400 * time.Millisecond)
		if role := node.ConfirmRead(begun); role.Role != controlrpc.RoleFenced || !node.GetConfiguration().IsSwitchingOver() {
			t.Errorf("a read that outlived the seal has the role %+v, expected fenced before the activation", role)
		}
		if role, err := node.BeginRead(t.Context()); err != nil || role.Epoch != 2 || role.Cluster != b {
			t.Errorf("a read after the seal has the role %+v and error %v, expected epoch 2 on cluster b", role, err)
		}
	})
}

// failOverTwice makes b and then a the primary, each by an automatic failover without delay. It returns the time at which a became the primary.
func failOverTwice(t *testing.T, d *deployment) (promotedAt time.Time) {
	for _, failed := range []topology.Site{a, b} {
		stoppedAt := time.Now()
		d.stopNodes(listNodes(failed, testNodeCount)...)
		d.waitUntil("the other cluster is the primary", func(c *control.Configuration) bool { return c.GetPrimary() == failed.GetPeer() })
		expectWithin(t, "the automatic failover", time.Since(stoppedAt), 15*time.Second)
		promotedAt = time.Now()
		d.startNodes(listNodes(failed, testNodeCount)...)
		expectRefusal(t, d.getNode(failed, 0))
		d.waitUntil("the epoch is drained", isDrained)
	}
	return promotedAt
}

func TestAutomaticFailoverDoesNotFlap(t *testing.T) {
	runTest(t, control.InitialOptions{}, func(t *testing.T, d *deployment) {
		start := failOverTwice(t, d)
		d.stopNodes(listNodes(a, testNodeCount)...)
		time.Sleep(failoverHoldDown / 2)
		d.waitUntil("b is the primary", func(c *control.Configuration) bool { return c.GetPrimary() == b })
		if elapsed := time.Since(start); elapsed < failoverHoldDown {
			t.Errorf("the third automatic failover came after %v", elapsed)
		}
	})
}

func TestNoAutomaticFailoverToAnIncompleteStandby(t *testing.T) {
	runTest(t, control.InitialOptions{}, func(_ *testing.T, d *deployment) {
		d.stopNodes(slices.Concat(listNodes(a, testNodeCount), listNodes(b, testNodeCount)[2:])...)
		time.Sleep(20 * time.Second)
		d.waitUntil("epoch 1 is still active", func(c *control.Configuration) bool { return c.Epoch == 1 && c.Pending == nil })
	})
}

func TestSingleFaultsInterruptNoWrite(t *testing.T) {
	for name, injectFault := range map[string]func(*deployment){
		"cut between the clusters": func(d *deployment) { d.cutSites(a, b) },
		"witness lost":             func(d *deployment) { d.stopNodes(listNodes(witness, 1)...) },
		"standby isolated":         func(d *deployment) { d.cutSites(b, a, witness) },
		"cut from the witness":     func(d *deployment) { d.cutSites(a, witness) },
		"control leader lost":      func(d *deployment) { d.stopNodes(listNodes(a, 1)...) },
		"cut with the leader in b": func(d *deployment) {
			d.stopNodes(listNodes(a, 2)...)
			time.Sleep(5 * time.Second)
			d.cutSites(a, b)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runTest(t, control.InitialOptions{DisableAutomaticFailover: name == "cut with the leader in b"}, func(t *testing.T, d *deployment) {
				injectFault(d)
				stopWrites := d.watchWrites(a)
				time.Sleep(15 * time.Second)
				expectWithin(t, "the longest wait", stopWrites(), time.Second)
				d.waitUntil("epoch 1 is still active", func(c *control.Configuration) bool { return c.Epoch == 1 })
			})
		})
	}
}

func TestCatalogChangeReachesEveryNodeBeforeItReturns(t *testing.T) {
	runTest(t, control.InitialOptions{}, func(t *testing.T, d *deployment) {
		owner := d.initial.FindUser(control.RootUserName).ID
		if err := d.getNode(b, 0).CreateBucket(t.Context(), control.CreateBucket{Name: "photos", Owner: owner}); !errors.Is(err, control.ErrNotPrimary) {
			t.Errorf("CreateBucket on the standby returned %v", err)
		}
		require.NoError(t, d.getNode(a, 3).CreateBucket(t.Context(), control.CreateBucket{Name: "photos", Owner: owner}))
		for id, node := range d.running {
			if id.GetSite() != witness && node.GetConfiguration().GetBucket("photos") == nil {
				t.Errorf("node %s lacks the bucket", id)
			}
		}
		if err := d.getNode(a, 2).CreateBucket(t.Context(), control.CreateBucket{Name: "photos", Owner: owner}); !errors.Is(err, control.ErrBucketOwned) {
			t.Errorf("a second CreateBucket returned %v", err)
		}
		_, err := d.getNode(a, 3).BeginBucketDeletion(t.Context(), d.getNode(a, 3).GetConfiguration().GetBucket("photos"))
		require.NoError(t, err)
		d.waitUntil("the abandoned deletion is lifted", func(*control.Configuration) bool {
			return !d.getNode(a, 3).GetConfiguration().GetBucket("photos").Deleting
		})
	})
}

func TestLostNodeIsEvacuatedAndRefilled(t *testing.T) {
	runTest(t, control.InitialOptions{RepairDelay: 5 * time.Second}, func(t *testing.T, d *deployment) {
		lost := topology.NewNodeID(a, 0)
		d.stopNodes(lost)
		d.waitUntil("the node has no replica and no vote", func(c *control.Configuration) bool { return len(c.ListAssignments(lost)) == 0 })
		d.startNodes(lost)
		if assignments := d.waitUntilSettled().ListAssignments(lost); len(assignments) != 3 {
			t.Errorf("the returned node has the assignments %v, expected 3 shards", assignments)
		}
	})
}

func TestVotersFollowALongOutage(t *testing.T) {
	runTest(t, control.InitialOptions{RepairDelay: 5 * time.Second}, func(_ *testing.T, d *deployment) {
		hasVoters := func(voters []topology.NodeID) func(*control.Configuration) bool {
			return func(c *control.Configuration) bool { return slices.Equal(c.ListPossibleVoters(), voters) }
		}
		d.stopNodes(listNodes(b, testNodeCount)...)
		d.waitUntil("the votes have left b", hasVoters(slices.Concat(listNodes(a, 4), listNodes(witness, 1))))
		stopWrites := d.watchWrites(a)
		d.stopNodes(listNodes(witness, 1)...)
		time.Sleep(4 * time.Second)
		d.startNodes(slices.Concat(listNodes(b, testNodeCount), listNodes(witness, 1))...)
		d.waitUntil("the votes have returned", hasThreeVotesAtEachSite)
		stopWrites()
	})
}

func TestSlowNodeOfAReturningClusterKeepsItsReplicas(t *testing.T) {
	runTest(t, control.InitialOptions{RepairDelay: 10 * time.Second}, func(_ *testing.T, d *deployment) {
		nodes := listNodes(b, testNodeCount)
		d.stopNodes(nodes...)
		time.Sleep(15 * time.Second)
		d.startNodes(nodes[:3]...)
		time.Sleep(8 * time.Second)
		d.waitUntil("the replicas have stayed", func(c *control.Configuration) bool { return len(c.ListAssignments(nodes[3])) == 3 })
		d.waitUntil("the replicas have moved", func(c *control.Configuration) bool { return len(c.ListAssignments(nodes[3])) == 0 })
	})
}

func TestReplaceAVoterAndTheWitness(t *testing.T) {
	runTest(t, control.InitialOptions{}, func(t *testing.T, d *deployment) {
		added := []topology.NodeID{topology.NewNodeID(b, testNodeCount), topology.NewNodeID(witness, 1)}
		removed := slices.Concat(listNodes(b, 1), listNodes(witness, 1))
		stopWrites := d.watchWrites(a)
		d.startNodes(added...)
		require.NoError(t, d.ChangeNodes(t.Context(), d.describeNodes(added...), removed))
		configuration := d.waitUntilSettled()
		if !haveSameNodes(configuration.Retired, removed) || !slices.Contains(configuration.Voters, added[1]) {
			t.Errorf("the retired nodes are %v and the voters %v", configuration.Retired, configuration.Voters)
		}
		stopWrites()
		d.stopNodes(slices.Concat(removed, listNodes(a, testNodeCount))...)
		_, err := d.Failover(t.Context(), b)
		require.NoError(t, err)
	})
}

func TestForcedFailoverFencesTheReturningGroup(t *testing.T) {
	runTest(t, control.InitialOptions{}, func(t *testing.T, d *deployment) {
		d.cutSites(b, a, witness)
		require.NoError(t, d.getNode(a, 0).CreateBucket(t.Context(), control.CreateBucket{Name: "photos", Owner: d.initial.FindUser(control.RootUserName).ID}))
		lost := slices.Concat(listNodes(a, testNodeCount), listNodes(witness, 1))
		d.stopNodes(lost...)
		if _, err := d.Failover(t.Context(), b); !errors.Is(err, control.ErrUnavailable) {
			t.Fatalf("a failover without a quorum returned %v", err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := d.ForceFailover(ctx, b)
		require.NoError(t, err)

		stopWrites := d.watchWrites(b)
		d.network.Heal()
		d.startNodes(lost...)
		expectRefusal(t, d.getNode(a, 0))
		d.waitUntil("a has drained, its bucket is known, and it votes", func(c *control.Configuration) bool {
			return isDrained(c) && d.getNode(b, 0).GetConfiguration().GetBucket("photos") != nil && len(c.DepartingVoters) == 0 && c.Voters[1].GetSite() == a
		})
		stopWrites()
	})
}

func TestStartingNodeFindsTheNewGroupWithoutItsLeader(t *testing.T) {
	runTest(t, control.InitialOptions{}, func(t *testing.T, d *deployment) {
		lost := slices.Concat(listNodes(a, testNodeCount), listNodes(witness, 1))
		d.stopNodes(lost...)
		_, err := d.ForceFailover(t.Context(), b)
		require.NoError(t, err)

		// The replaced group has a quorum, and the new one has none.
		d.stopNodes(listNodes(b, testNodeCount)[1:]...)
		time.Sleep(5 * time.Second)
		d.startNodes(lost...)
		expectRefusal(t, d.getNode(a, 0))
	})
}

func TestMemberNeverAdoptsTheConfigurationOfARetiredNode(t *testing.T) {
	runTest(t, control.InitialOptions{}, func(t *testing.T, d *deployment) {
		member, retired := topology.NewNodeID(b, testNodeCount-2), topology.NewNodeID(b, testNodeCount-1)
		d.stopNodes(retired)
		require.NoError(t, d.ChangeNodes(t.Context(), nil, []topology.NodeID{retired}))
		d.waitUntil("the node is retired", func(c *control.Configuration) bool { return c.IsRetired(retired) })
		d.startNodes(retired)
		time.Sleep(time.Second)

		// The member has missed the removal, and asks the retired node before it exits.
		d.stopNodes(member)
		network, err := transport.New(d.network.NewOptions(member))
		require.NoError(t, err)
		defer network.Close()
		network.SetNodes(d.initial.Nodes)
		stale := controlrpc.NewRemote(network, d.initial, time.Now)
		if answered := stale.Exchange(t.Context(), []topology.NodeID{retired}, nil); len(answered) != 1 {
			t.Fatalf("node %s did not answer", retired)
		}
		if revision := stale.GetConfiguration().Revision; revision != d.initial.Revision {
			t.Errorf("node %s has revision %d, expected %d", member, revision, d.initial.Revision)
		}
	})
}

func TestRetiredNodeChangesNothingAndGetsNoSecret(t *testing.T) {
	runTest(t, control.InitialOptions{}, func(t *testing.T, d *deployment) {
		id := topology.NewNodeID(b, testNodeCount-1)
		d.stopNodes(id)
		require.NoError(t, d.ChangeNodes(t.Context(), nil, []topology.NodeID{id}))
		d.waitUntil("the node is retired", func(c *control.Configuration) bool { return c.IsRetired(id) })
		key := control.GenerateAccessKey()
		_, err := d.Submit(t.Context(), control.CreateUser{Name: "ann", Key: key})
		require.NoError(t, err)

		d.startNodes(id)
		retired := d.getNode(b, testNodeCount-1)
		time.Sleep(time.Second)
		if known := retired.GetConfiguration(); !known.IsRetired(id) || known.GetAccessKey(key.ID) != nil {
			t.Errorf("node %s knows the retired nodes %v and the new access key %v, expected itself and none", id, known.Retired, known.GetAccessKey(key.ID))
		}
		if _, err := retired.Submit(t.Context(), control.DeleteUser{Name: "ann"}); err == nil {
			t.Error("the control group accepted a command from a retired node")
		}
		forced, err := retired.GetConfiguration().ForceFailover(b, d.describeNodes(listNodes(b, testNodeCount-1)...))
		require.NoError(t, err)
		retired.Exchange(t.Context(), listNodes(a, 1), forced)
		if generation := d.getNode(a, 0).GetConfiguration().GetGeneration(); generation != 0 {
			t.Errorf("node a0 adopted generation %d from a retired node", generation)
		}
	})
}
