// Package node wires the packages of one process: a member of a cluster, or the witness.
package node

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/control/coordinator"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/maintenance"
	"github.com/epochstore/epochstore/internal/maintenance/erasure"
	"github.com/epochstore/epochstore/internal/maintenance/fragments"
	"github.com/epochstore/epochstore/internal/maintenance/packing"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/replication"
	"github.com/epochstore/epochstore/internal/replication/restore"
	"github.com/epochstore/epochstore/internal/s3"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/storage/disk"
	"github.com/epochstore/epochstore/internal/storage/pack/packstore"
	"github.com/epochstore/epochstore/internal/storage/retryfs"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/topology"
)

// Node is a running process of a deployment.
type Node struct {
	options   Options
	self      config.Node
	directory string
	peerTLS   *pki.Reloader
	s3TLS     *pki.Reloader // Nil without HTTPS.

	corruption *corruptionMonitor
	scheduler  *scheduler.Scheduler
	log        *segmentlog.Log
	store      *rowstore.Store
	transport  *transport.Transport
	control    *controlrpc.Client
	host       *multiraft.Host
	erasure    *erasure.Service

	// These are nil on the witness. The Raft loop reads the atomic ones, and starts before they are set.
	replication atomic.Pointer[replication.Service]
	maintenance atomic.Pointer[maintenance.Service]
	disks       *disk.Set
	packs       *packstore.Store
	fragments   *fragments.Service
	packing     *packing.Service
	gateway     *gateway.Gateway
	s3          *s3.Server

	closers   []func() error // In the order of opening.
	closeOnce sync.Once
}

// Start opens the node's data directory, replays its log and starts to serve. It does not wait for peers.
// A node whose log or index is damaged starts with the rest, and gets what it lost from its peers.
func Start(options Options) (*Node, error) {
	self, err := options.Config.FindNode(options.ID)
	if err != nil {
		return nil, err
	}
	options.applyDefaults()
	if err := options.loadSecretsKey(); err != nil {
		return nil, err
	}
	n, err := startComponents(options, self)
	for repairCount := 0; isDamage(err) && repairCount < maxRepairCount; repairCount++ {
		if repairError := repairStorage(options, err); repairError != nil {
			return nil, errors.Join(err, repairError)
		}
		n, err = startComponents(options, self)
	}
	return n, err
}

func startComponents(options Options, self config.Node) (*Node, error) {
	n := &Node{options: options, self: self, scheduler: scheduler.New(), directory: options.Config.GetDataDirectory(options.ID)}
	n.corruption = &corruptionMonitor{fileSystem: options.FS, path: options.FS.PathJoin(n.directory, corruptionFile), onFatal: options.OnFatal}
	n.options.OnFatal = n.corruption.handleFatalError
	steps := []func() error{n.loadCertificates, n.openStorage, n.openRaftHost, n.startPackStore, n.startDataPath, n.startPacking, n.startErasure, n.joinPeers, n.serveS3, n.serveAdmin}
	if options.ID.GetSite() == topology.Witness {
		steps = []func() error{n.loadCertificates, n.openStorage, n.openRaftHost, n.startErasure, n.joinPeers, n.serveAdmin}
	}
	for _, step := range append(steps, n.startQuarantineRemoval, n.corruption.finishStart) {
		if err := step(); err != nil {
			return nil, errors.Join(err, n.Close())
		}
	}
	options.Logger.Info("node started", "peer_address", self.PeerAddress, "s3_address", self.S3Address)
	return n, nil
}

func (n *Node) openStorage() error {
	options := n.options
	lock, err := openDataDirectory(options.FS, n.directory, options.getIdentity())
	if err != nil {
		return err
	}
	n.closeLater(lock.Close)
	if err := n.corruption.checkPreviousRun(); err != nil {
		return err
	}

	n.log, err = segmentlog.Open(segmentlog.Options{
		FS:           options.FS,
		Directory:    options.FS.PathJoin(n.directory, LogDirectory),
		OnFatal:      options.OnFatal,
		SegmentSize:  options.SegmentSize,
		ReserveBytes: options.Config.ReserveBytes,
	})
	if err != nil {
		return err
	}
	n.closeLater(n.log.Close)

	n.store, err = rowstore.Open(rowstore.Options{
		Scheduler:     n.scheduler,
		FS:            options.FS,
		Directory:     options.FS.PathJoin(n.directory, rowDirectory),
		Log:           n.log,
		Logger:        options.Logger,
		OnFatal:       options.OnFatal,
		MemoryBytes:   options.MemoryBytes,
		ScrubDeadline: options.Config.GetScrubDeadline(),
		Now:           options.Now,
	})
	if err != nil {
		return err
	}
	n.closeLater(n.store.Close)
	return nil
}

// openRaftHost loads the last known configuration and reopens the replicas on the disk.
func (n *Node) openRaftHost() error {
	options := n.options
	initial, err := options.newInitialConfiguration()
	if err != nil {
		return fmt.Errorf("%s: %w", options.Config.Path, err)
	}
	n.transport, err = transport.New(transport.Options{
		Self:          options.ID,
		TLS:           n.peerTLS.GetConfig(),
		GetRenewedTLS: n.peerTLS.GetConfig,
		Listen:        options.ListenPeer,
		Dial:          options.DialPeer,
		Logger:        options.Logger,
	})
	if err != nil {
		return err
	}
	n.closeLater(n.transport.Close)

	n.control, err = controlrpc.OpenClient(controlrpc.ClientOptions{
		Transport:  n.transport,
		FS:         retryfs.FS{FS: options.FS, ShouldRetry: n.shouldRetryWrite},
		Directory:  n.directory,
		Initial:    initial,
		SecretsKey: options.SecretsKey,
		Now:        options.Now,
		Logger:     options.Logger,
		OnFatal:    options.OnFatal,
	})
	if err != nil {
		return err
	}

	n.host, err = multiraft.Open(multiraft.Options{
		CheckpointBytes:    segmentsPerCheckpoint * n.log.GetSegmentSize(),
		Node:               options.ID,
		Log:                n.log,
		Store:              n.store,
		Transport:          n.transport,
		Scheduler:          n.scheduler,
		NewStateMachine:    n.newStateMachine,
		ListBodies:         listCommandBodies,
		ValidateCommand:    n.validateCommand,
		OnLeadershipChange: n.handleLeadershipChange,
		OnFatal:            options.OnFatal,
		Logger:             options.Logger,
	})
	if err != nil {
		return err
	}
	n.stopLater(n.host.Close)
	return nil
}

func (n *Node) newStateMachine(id multiraft.GroupID) multiraft.StateMachine {
	if id.IsControl() {
		return n.control.NewStateMachine()
	}
	return shard.New(n.options.ID.GetSite()).WithPackReader(packReader{n})
}

func listCommandBodies(id multiraft.GroupID, command []byte) []multiraft.CommandBody {
	if id.IsControl() {
		return nil
	}
	return shard.ListCommandBodies(command)
}

func (n *Node) handleLeadershipChange(multiraft.GroupID, bool) {
	if service := n.replication.Load(); service != nil {
		service.NotifyLeadershipChange()
	}
	if service := n.maintenance.Load(); service != nil {
		service.NotifyLeadershipChange()
	}
}

// startDataPath starts the services that store and replicate objects.
func (n *Node) startDataPath() error {
	router := shardrpc.NewRouter(n.transport, n.control.GetConfiguration)
	server := shardrpc.NewServer(shardrpc.ServerOptions{Transport: n.transport, Host: n.host, Scheduler: n.scheduler})
	n.stopLater(server.Close)
	n.startFragmentMaintenance(router, server)
	n.startHealing(router)

	service := replication.Start(replication.Options{
		IsShippingUrgent: n.control.IsShippingUrgent,
		Packs:            n.packs,
		Scheduler:        n.scheduler,
		Transport:        n.transport,
		Router:           router,
		Server:           server,
		Host:             n.host,
		GetConfiguration: n.control.GetConfiguration,
		Logger:           n.options.Logger,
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
		Packs:   n.packs,
		Node:    n.options.ID,
		Control: n.control,
		Router:  router,
		Server:  server,
		Now:     n.options.Now,
		Stages:  n.host.GetStages(),
	})
	return nil
}

// joinPeers starts to renew the lease and accepts peer connections.
func (n *Node) joinPeers() error {
	n.stopLater(coordinator.Start(coordinator.Options{
		Node:         n.options.ID,
		Client:       n.control,
		Host:         n.host,
		GetDiskUsage: n.getDiskUsage,
		Now:          n.options.Now,
		Logger:       n.options.Logger,
	}).Close)
	return n.transport.Listen(n.self.GetListenAddresses().Peer)
}

func (n *Node) getDiskUsage() controlrpc.DiskUsage {
	log := n.log.GetStatistics()
	return controlrpc.DiskUsage{
		ReplicaBytes: log.SizeBytes + n.store.GetStatistics().IndexSizeBytes,
		FreeBytes:    log.FreeBytes,
	}
}
