package node

import (
	"cmp"
	"time"

	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/feed/feedrpc"
	"github.com/epochstore/epochstore/internal/feed/notify"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/importer"
	"github.com/epochstore/epochstore/internal/maintenance"
	"github.com/epochstore/epochstore/internal/pack/packing"
	"github.com/epochstore/epochstore/internal/recovery/healing"
	"github.com/epochstore/epochstore/internal/recovery/restore"
	"github.com/epochstore/epochstore/internal/replication"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
)

// startDataPath starts the services that store and replicate objects.
func (n *Node) startDataPath() error {
	router := shardrpc.NewRouter(n.transport, n.control.GetConfiguration)
	server := shardrpc.NewServer(shardrpc.ServerOptions{Transport: n.transport, Host: n.host, Scheduler: n.scheduler, Now: n.options.Now, ShouldDelayUpload: n.packing.ShouldDelayUpload})
	n.stopLater(server.Close)
	n.startFragmentMaintenance(router, server)
	n.startHealing(router)

	service := replication.Start(replication.Options{
		AdmitContent:       n.packing.AdmitContent,
		IsShippingUrgent:   n.control.IsShippingUrgent,
		ReadDeploymentTime: n.control.ReadDeploymentTime,
		Packs:              n.packs,
		Scheduler:          n.scheduler,
		Transport:          n.transport,
		Router:             router,
		Server:             server,
		Host:               n.host,
		GetConfiguration:   n.control.GetConfiguration,
		Logger:             n.options.Logger,
	})
	n.replication.Store(service)
	n.stopLater(service.Close)
	n.stopLater(restore.Start(restore.Options{
		Packs:            n.packs,
		Cluster:          n.options.ID.GetSite(),
		Router:           router,
		Server:           server,
		Host:             n.host,
		GetConfiguration: n.control.GetConfiguration,
		Logger:           n.options.Logger,
	}).Close)

	n.maintenance.Store(maintenance.Start(maintenance.Options{
		ArePackDisksFull: n.packs.IsFull,
		IsFreeingUrgent:  n.packing.IsFreeingUrgent,
		NeedsEviction:    n.packing.NeedsEviction,
		Host:             n.host,
		Control:          n.control,
		GetConfiguration: n.control.GetConfiguration,
		GetStableVersion: service.GetStableVersion,
		Scheduler:        n.scheduler,
		Now:              n.options.Now,
		Logger:           n.options.Logger,
	}))
	n.stopLater(n.maintenance.Load().Close)

	n.startFeeds(router, server)

	n.gateway = gateway.New(gateway.Options{
		Transport: n.transport,
		Packs:     n.packs,
		Node:      n.options.ID,
		Control:   n.control,
		Router:    router,
		Server:    server,
		Now:       n.options.Now,
		Stages:    n.host.GetStages(),

		ShouldDelayPack: n.packing.ShouldDelayPack,
	})
	n.stopLater(importer.Start(importer.Options{
		Transport:     n.transport,
		Control:       n.control,
		Gateway:       n.gateway,
		Scheduler:     n.scheduler,
		SecretsKey:    n.options.SecretsKey,
		IsCoordinator: func() bool { return n.maintenance.Load().IsLeading(0) },
		Now:           n.options.Now,
		Logger:        n.options.Logger,
	}).Close)
	return nil
}

func (n *Node) startFeeds(router *shardrpc.Router, server *shardrpc.Server) {
	n.stopLater(feedrpc.Start(feedrpc.Options{
		Host:                  n.host,
		Server:                server,
		Scheduler:             n.scheduler,
		Control:               n.control,
		Cluster:               n.options.ID.GetSite(),
		GetConfiguration:      n.control.GetConfiguration,
		GetPeerShippedVersion: n.replication.Load().GetPeerShippedVersion,
		GetDiskSize:           func() uint64 { return n.log.GetSpace().TotalBytes },
		Logger:                n.options.Logger,
	}).Close)
	n.notifications = notify.Start(notify.Options{
		Cluster:          n.options.ID.GetSite(),
		Region:           n.options.Config.S3.Region,
		Host:             n.host,
		Router:           router,
		GetConfiguration: n.control.GetConfiguration,
		IsPrimary:        func() bool { return n.control.GetRole().Role == controlrpc.RolePrimary },
		SecretsKey:       n.options.SecretsKey,
		Now:              n.options.Now,
		Logger:           n.options.Logger,
	})
	n.stopLater(n.notifications.Close)
}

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
