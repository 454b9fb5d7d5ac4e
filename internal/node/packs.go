package node

import (
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/pack/fragments"
	"github.com/epochstore/epochstore/internal/pack/packstore"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/topology"
)

// startPackStore opens the pack disks and serves them to the cluster. No disk can prevent the start.
func (n *Node) startPackStore() error {
	n.openDisks()
	n.packs = packstore.New(packstore.Options{
		Transport:   n.transport,
		Disks:       n.disks,
		Scheduler:   n.scheduler,
		Logger:      n.options.Logger,
		MinCellSize: n.options.MinCellSize,
	})
	n.stopLater(n.packs.Close)
	n.control.Subscribe(func(c *control.Configuration) {
		n.packs.SetMembers(packstore.Members{
			Nodes:         c.ListNodes(n.options.ID.GetSite()),
			Leaving:       c.Leaving,
			Slow:          c.Clusters[n.options.ID.GetSite()].Health.ListSlowNodeIDs(),
			RetiringDisks: c.ListEvacuatingDisks(),
			RepairDelay:   c.Settings.RepairDelay,
		})
	})
	return nil
}

func (n *Node) startFragmentMaintenance(router *shardrpc.Router, server *shardrpc.Server) {
	n.fragments = fragments.Start(fragments.Options{
		Transport: n.transport,
		Router:    router,
		Server:    server,
		Host:      n.host,
		Control:   n.control,
		Packs:     n.packs,
		Disks:     n.disks,
		Scheduler: n.scheduler,
		Logger:    n.options.Logger,
	})
	n.stopLater(n.fragments.Close)
	action := transport.Action[topology.DiskID]{Name: "scrub_disk", Role: pki.RoleManage, FormatArguments: topology.DiskID.String}
	transport.HandleAction(n.transport, operator.MethodScrubDisk, action, n.handleScrubDisk)
	transport.HandleJSON(n.transport, operator.MethodCountBlockingFragments, transport.AccessOperator, n.handleCountBlockingFragments)
}
