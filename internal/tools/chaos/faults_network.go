package chaos

import (
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

var siteLinks = [...][2]topology.Site{
	{topology.ClusterA, topology.ClusterB}, {topology.ClusterA, topology.Witness}, {topology.ClusterB, topology.Witness},
}

func (i *injection) cutSites() {
	i.cutLinks(func(link [2]topology.Site) {
		i.logEvent("cut %s from %s", link[0], link[1])
		i.cluster.CutSites(link[0], link[1])
	})
}

func (i *injection) cutOneWay() {
	i.cutLinks(func(link [2]topology.Site) {
		from := i.random.IntN(2)
		i.logEvent("cut %s -> %s", link[from], link[1-from])
		i.cluster.CutOneWay(link[from], link[1-from])
	})
}

// cutLinks applies cut to a non-empty subset of the links. The longest cuts
// outlast an automatic failover.
func (i *injection) cutLinks(cut func(link [2]topology.Site)) {
	subset := 1 + i.random.IntN(1<<len(siteLinks)-1)
	for index, link := range siteLinks {
		if subset&(1<<index) != 0 {
			cut(link)
		}
	}
	i.sleepBetween(time.Second, 2*pastLease)
	i.healLinks()
}

func (i *injection) healLinks() {
	i.logEvent("heal the links")
	i.cluster.HealLink()
}

func (i *injection) slowLink() {
	defer i.degradeLink()()
	i.sleepBetween(2*time.Second, pastLease)
}

// degradeLink slows the link between a and b until the returned function is called.
func (i *injection) degradeLink() (restore func()) {
	roundTrip, rate := i.drawDuration(20*time.Millisecond, 300*time.Millisecond), int64(1+i.random.IntN(8))<<20
	i.logEvent("slow the link to %v and %d bytes/s", roundTrip, rate)
	i.cluster.SetLinkDelay(roundTrip)
	i.cluster.SetLinkRate(rate)
	return func() {
		i.cluster.SetLinkDelay(0)
		i.cluster.SetLinkRate(0)
	}
}

// jumpClock leaves the offset in place. It stays within what signatures tolerate.
func (i *injection) jumpClock() {
	site, offset := i.drawCluster(), i.drawDuration(-5*time.Minute, 5*time.Minute)
	i.logEvent("offset the clock of %s by %v", site, offset)
	i.cluster.SetClockOffset(site, offset)
}
