package simulation

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// losePowerNodeByNode crashes the nodes of site in a random order, up to 2 s apart, and returns them in that order.
func (i *injector) losePowerNodeByNode(site topology.Site) []*machine {
	machines, maxGap := i.shuffleMachines(site), 2*time.Second>>i.random.IntN(6)
	for _, m := range machines {
		m.stop(i.drawKeptPercent())
		i.sleepUpTo(maxGap)
	}
	return machines
}

// waitFollowingResumeAdvice waits until check returns nil, and runs "shard resume" whenever the status names it for lost.
func (i *injector) waitFollowingResumeAdvice(lost topology.NodeID, check func(*admin.Status) error) {
	require.NoError(i.t, i.waitForStatus(func(status *admin.Status) error {
		if i.hasProblemDetail("epochstore shard resume --without " + lost.String()) {
			resumed, err := i.operator.ResumeShards(newRecoveryContext(i.t), lost)
			i.logEvent("shard resume returned %v and the error %v", resumed, err)
			require.NoError(i.t, err)
		}
		return check(status)
	}))
}

// The primary loses power under load, with a backlog, and one node of it never returns. In half of the seeds the new primary
// fails too while the old one starts. No command but "shard resume" may be needed, and no acknowledged write may be lost.
func TestSeededPowerLossAndReturnOneNodeShort(t *testing.T) {
	runSeeds(t, max(1, *seedCount/3), func(t *testing.T, shape layout, random *rand.Rand) {
		const a, b = topology.ClusterA, topology.ClusterB
		shape.hasAutomaticFailover, shape.repairDelay = true, control.DefaultRepairDelay
		i := &injector{deployment: startDeployment(t, shape), shape: shape, random: random}
		driver := i.newDriver(drawBodySize)
		stopClients := startClients(driver, random)
		defer stopClients()
		time.Sleep(pastLease)
		heal := i.cutRoutes(isBetweenClusters)
		i.sleepUpTo(pastLease)
		stopped := i.losePowerNodeByNode(a)
		lost := stopped[len(stopped)-1-random.IntN(2)]
		heal()
		require.NoError(t, i.waitForStatus(checkPrimaryIs(b)))
		i.sleepUpTo(pastLease)

		for _, m := range stopped {
			if m != lost {
				m.start()
				i.sleepUpTo(time.Second >> random.IntN(6))
			}
		}
		if random.IntN(2) == 0 {
			i.losePowerNodeByNode(b)
			i.waitFollowingResumeAdvice(lost.id, checkPrimaryIs(a))
			i.sleepUpTo(pastLease)
			for _, m := range i.listMachines(b) {
				m.start()
			}
		}
		i.waitFollowingResumeAdvice(lost.id, func(status *admin.Status) error {
			if len(status.UndrainedEpochs) > 0 {
				return fmt.Errorf("epochs %v are undrained", status.UndrainedEpochs)
			}
			return nil
		})
		stopClients()
		wipeMachines([]*machine{lost})
		lost.start()
		i.checkHistory(driver)
	})
}

func checkPrimaryIs(expected topology.Site) func(*admin.Status) error {
	return func(status *admin.Status) error {
		if status.Primary != expected || status.Pending != nil {
			return fmt.Errorf("the primary is %s with the pending epoch %+v, expected %s", status.Primary, status.Pending, expected)
		}
		return nil
	}
}
