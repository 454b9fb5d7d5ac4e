package node

import (
	"cmp"
	"time"

	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/maintenance"
	"github.com/epochstore/epochstore/internal/pack/packing"
	"github.com/epochstore/epochstore/internal/replication"
	"github.com/epochstore/epochstore/internal/replication/healing"
	"github.com/epochstore/epochstore/internal/replication/restore"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
)

// startDataPath starts the services that store and replicate objects.
func (n *Node) startDataPath() error {
	shardClient := shardrpc.NewClient(n.transport, n.control.GetConfiguration)
	server := shardrpc.NewServer(shardrpc.ServerOptions{Transport: n.transport, Host: n.host, Now: n.options.Now})
	n.stopLater(server.Close)
	n.uploadLimits = &server.UploadLimits
	n.startGovernor(shardClient.Router, server)
	n.startFragmentMaintenance(shardClient.Router, server)
	n.startHealing(shardClient)

	service := replication.Start(replication.Options{
		IsShippingUrgent: n.control.IsShippingUrgent,
		Packs:            n.packs,
		Scheduler:        n.scheduler,
		Transport:        n.transport,
		ShardClient:      shardClient,
		Server:           server,
		Host:             n.host,
		GetConfiguration: n.control.GetConfiguration,
		Logger:           n.options.Logger,
	})
	n.replication.Store(service)
	n.stopLater(service.Close)
	n.stopLater(restore.Start(restore.Options{
		Scheduler:        n.scheduler,
		Packs:            n.packs,
		Cluster:          n.options.ID.GetSite(),
		ShardClient:      shardClient,
		Server:           server,
		Host:             n.host,
		GetConfiguration: n.control.GetConfiguration,
		Logger:           n.options.Logger,
	}).Close)

	n.maintenance.Store(maintenance.Start(maintenance.Options{
		ArePackDisksFull: n.packs.IsFull,
		Host:             n.host,
		Control:          n.control,
		GetConfiguration: n.control.GetConfiguration,
		GetStableVersion: service.GetStableVersion,
		Scheduler:        n.scheduler,
		Now:              n.options.Now,
		Logger:           n.options.Logger,
	}))
	n.stopLater(n.maintenance.Load().Close)

	n.gateway = gateway.New(gateway.Options{
		Packs:       n.packs,
		Node:        n.options.ID,
		Control:     n.control,
		ShardClient: shardClient,
		Server:      server,
		Now:         n.options.Now,
		Stages:      n.host.GetStages(),
		Scheduler:   n.scheduler,
	})
	return nil
}

func (n *Node) startHealing(shardClient *shardrpc.Client) {
	n.stopLater(healing.Start(healing.Options{
		Cluster:          n.options.ID.GetSite(),
		ShardClient:      shardClient,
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
