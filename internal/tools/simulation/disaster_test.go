package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

func newRecoveryContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), recoveryTimeout)
	t.Cleanup(cancel)
	return ctx
}

func TestSeededForcedFailoverPastUnknownEpochs(t *testing.T) {
	runSeeds(t, max(1, *seedCount/3), func(t *testing.T, shape layout, random *rand.Rand) {
		const a, b = topology.ClusterA, topology.ClusterB
		i := &injector{deployment: startDeployment(t, shape), shape: shape, random: random}
		driver := i.newDriver(drawBodySize)
		stopClients := startClients(driver, random)
		defer stopClients()
		i.sleepRandomly()
		heal := i.isolate(i.listMachines(a))
		_, err := i.operator.Failover(newRecoveryContext(t), b)
		requireNoError(t, err)
		time.Sleep(time.Second)

		stopped := slices.Concat(i.listMachines(b), i.listMachines(topology.Witness))
		for _, m := range stopped {
			m.stop(i.drawKeptPercent())
		}
		_, err = i.operator.ForceFailover(newRecoveryContext(t), a)
		requireNoError(t, err)
		healLink := i.cutRoutes(func(r route) bool {
			return r.from.GetSite() == b && r.to.GetSite() == a || r.from.GetSite() == a && r.to.GetSite() == b
		})
		heal()
		for _, m := range slices.Backward(stopped) {
			m.start()
			i.sleepUpTo(time.Second)
		}
		time.Sleep(pastLease)
		configuration, err := i.operator.Refresh(newRecoveryContext(t))
		requireNoError(t, err)
		if !configuration.HasUndrainedEpoch() {
			t.Errorf("the epochs are %+v although cluster b has not shipped", configuration.Epochs)
		}
		healLink()
		i.sleepRandomly()
		stopClients()
		i.checkHistory(driver)
	})
}
