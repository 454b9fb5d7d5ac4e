package devcluster

import (
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

// Network faults affect the traffic between nodes only. S3 clients and operators reach every site.

// CutLink cuts a from b. Both still reach the witness.
func (c *Cluster) CutLink() { c.CutSites(topology.ClusterA, topology.ClusterB) }

// CutSites discards the traffic between two sites in both directions, until HealLink.
func (c *Cluster) CutSites(first, second topology.Site) {
	c.CutOneWay(first, second)
	c.CutOneWay(second, first)
}

// CutOneWay discards the traffic that site from sends to site to, until HealLink.
func (c *Cluster) CutOneWay(from, to topology.Site) { c.faults.Cut(from, to) }

// IsolateCluster cuts site from the two other sites, until HealLink.
func (c *Cluster) IsolateCluster(site topology.Site) {
	for other := topology.ClusterA; other <= topology.Witness; other++ {
		if other != site {
			c.CutSites(site, other)
		}
	}
}

// HealLink ends every cut. The delay and the rate cap stay.
func (c *Cluster) HealLink() { c.faults.Heal() }

// SetLinkDelay sets the added round-trip time between a and b.
func (c *Cluster) SetLinkDelay(roundTrip time.Duration) {
	for _, from := range topology.Clusters {
		c.faults.SetDelay(from, from.GetPeer(), roundTrip/2)
	}
}

// SetLinkRate caps the traffic between a and b, in each direction. Zero removes the cap.
func (c *Cluster) SetLinkRate(bytesPerSecond int64) {
	for _, from := range topology.Clusters {
		c.faults.SetRate(from, from.GetPeer(), bytesPerSecond)
	}
}

// SetClockOffset shifts the wall clock of every node at site from the machine's clock.
func (c *Cluster) SetClockOffset(site topology.Site, offset time.Duration) {
	c.faults.SetClockOffset(site, offset)
}
