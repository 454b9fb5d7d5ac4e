package chaos

import "time"

// interruptPulls drains so slowly that requests pull. It then kills the old primary again, or fails over to it.
func (i *injection) interruptPulls() {
	const linkRate = 512 << 10
	primary := i.buildBacklog()
	i.killSite(primary)
	i.changeEpoch("failover", primary.GetPeer())
	i.logEvent("slow the link to %d bytes/s", linkRate)
	i.cluster.SetLinkRate(linkRate)
	defer i.cluster.SetLinkRate(0)
	i.healLinks()
	i.start(i.listMembers(primary)...)
	i.sleepBetween(2*time.Second, 3*time.Second)
	if i.random.IntN(2) == 0 {
		i.changeEpoch("failover", primary)
	} else {
		i.killSite(primary)
		defer i.start(i.listMembers(primary)...)
	}
	i.sleep(time.Second)
}
