package node

import (
	"context"
	"fmt"
	"sync"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/admin/console"
	"github.com/epochstore/epochstore/internal/admin/metrics"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/operator"
)

// serveAdmin answers the operator's commands, and serves the console and the metrics on admin_address.
func (n *Node) serveAdmin() error {
	options := admin.ServerOptions{
		Transport: n.transport, Host: n.host, Control: n.control, Log: n.log, Store: n.store, Disks: n.disks, Fragments: n.fragments,
		GetCertificateExpiries: n.getCertificateExpiries, GetErasureStatus: n.erasure.GetStatus, GetEncryptionStatus: n.encryption.GetStatus, Now: n.options.Now,
		GetProcessUsage: n.options.GetProcessUsage,
	}
	if n.s3 != nil {
		options.RestoreObject, options.IsSpaceLow = n.gateway.RestoreObject, n.isSpaceLow
		options.Replication, options.GetS3Statistics = n.replication.Load(), n.s3.GetStatistics
		options.ListNotifications = n.notifications.ListStatuses
		admin.ServeFeeds(n.transport, n.gateway)
		admin.ServePurges(n.transport, n.gateway, n.control)
	}
	server, client := admin.NewServer(options), admin.NewClient(n.transport, n.control.GetConfiguration().Nodes)
	transport.HandleJSON(n.transport, operator.MethodGetAuthorityUse, transport.AccessOperator, n.handleGetAuthorityUse)
	n.startQuotaMeasurement(client)
	if n.s3 != nil {
		ctx, cancel := context.WithCancel(context.Background())
		var recorder sync.WaitGroup
		recorder.Go(func() { server.RecordHistory(ctx) })
		n.stopLater(func() {
			cancel()
			recorder.Wait()
		})
	}

	listener, err := n.options.ListenClient(n.self.GetListenAddresses().Admin)
	if err != nil {
		return fmt.Errorf("admin_address of node %s: %w", n.options.ID, err)
	}
	n.closeLater(console.Start(listener, console.Options{
		Password: n.options.Config.Console.Password,
		Admin:    client,
		TLS:      n.peerTLS.NewHTTPSConfig(),
		Logger:   n.options.Logger,
		Metrics: metrics.NewHandler(metrics.Sources{
			Admin:         server,
			Control:       n.control,
			Host:          n.host,
			Log:           n.log,
			Store:         n.store,
			Transport:     n.transport,
			Packs:         n.packs,
			Maintenance:   n.maintenance.Load(),
			Packing:       n.packing,
			Fragments:     n.fragments,
			Disks:         n.disks,
			Notifications: n.notifications,
			Gateway:       n.gateway,
			Replication:   n.replication.Load(),
			S3:            n.s3,

			GetStatus:              client.GetStatus,
			GetCertificateExpiries: n.getCertificateExpiries,
		}),
	}).Close)
	return nil
}
