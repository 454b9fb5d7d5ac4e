package node

import (
	"cmp"
	"time"

	"github.com/epochstore/epochstore/internal/maintenance/packing"
	"github.com/epochstore/epochstore/internal/replication/healing"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
)

func (n *Node) startHealing(router *shardrpc.Router) {
	n.stopLater(healing.Start(healing.Options{
		Cluster:          n.options.ID.GetSite(),
		Router:           router,
		Host:             n.host,
		Rows:             n.store,
		Packs:            n.packs,
		Fragments:        n.fragments,
		Scheduler:        n.scheduler,
		GetConfiguration: n.control.GetConfiguration,
		Delay:            cmp.Or(time.Duration(n.options.Config.PackAgeSeconds)*time.Second, packing.DefaultPackAge),
		Logger:           n.options.Logger,
	}).Close)
}
